# A member of a pair that was moved while its partner was down carried on the wrong LAN

**Found by** an independent tester (a model) of admitted and suspected faults.

**How it showed.** A standby was switched on at another clinic with the same numbers. That clinic's machine got all the scanner's traffic.

**Cause.** Only a leading partner could disprove the saved verdict.

**Fix.** A member [remembers its LAN's machines](../standby-gateway.md#knowing-its-lan-alone), and doubts its LAN after every start, sleep and change of links.

**Cost.** One ARP exchange after each start. A pair's member that has not yet run this release at home has nothing to go by, and trusts its saved verdict. Between a boot and the daemon's start the guards trust it too.

**Test.** `TestAMemberMovedWhileItsPartnerIsDownCarriesNothingUntilItIsBack` in `internal/device/gateway/pair`.
