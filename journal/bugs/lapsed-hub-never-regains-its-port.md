# A paired hub with no lease never got its forwarded port back

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** The only hub was off for over a lease, or lost its state. After its return the whole mesh stayed lapsed, with every machine up.
- **Cause.** It took the lead back only with a lease, and the other vouchers could reach it only while it led.
- **Fix.** If both members have lapsed, the hub leads. If its partner has a lease and it reaches no voucher, it leads for 45 s, once in each lapse.
- **Cost.** At a dark clinic, that try can stop the phones and routed machines for 45 s. A lone gateway with no lease would carry nothing at all.
- **Test.** `TestAHubWithNoLeaseLeadsSoThatVouchersCanReachIt` in `internal/device/gateway/pair`.
