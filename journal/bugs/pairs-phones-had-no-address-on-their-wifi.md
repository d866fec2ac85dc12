# A pair's phones had no address on their Wi-Fi

- **Found by** an independent tester (a model) of gateways and phones.
- **How it showed.** A gateway routed only its imaging LAN, and got a standby. New phones on the staff LAN worked only while the uplink did.
- **Cause.** A pair could share addresses only in its routed subnets, and a phone's code names the first shared address.
- **Fix.** From format 5 on, a pair that shares a routed address may also share others on unrouted LANs. Only the routed LANs are proved, since only WireGuard's packets cross the others.
- **Second fix.** A new tester found that both machines gave that address up when their routed LAN died. The phones' LAN now has landmarks too, which count while no routed LAN can.
- **Cost.** The admin must name that address, since no tool can tell a Wi-Fi from a private uplink.
- **Test.** `TestAnUnroutedAddressIsSharedOnlyBesideARoutedOneInFormat5` in `internal/core/roster`, and `TestAPairSharesAnAddressOnAnUnroutedLANAndProvesOnlyTheRoutedOne` in `internal/device/gateway/pair`.
