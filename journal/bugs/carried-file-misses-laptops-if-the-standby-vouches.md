# A carried file missed laptops if the standby vouched

- **Found by** an independent tester (a model) of a long run under faults.
- **How it showed.** At a clinic with two vouchers, 6 to 10 of 18 laptops lapsed despite two trips.
- **Cause.** Those laptops asked only the standby, so the gateway exported their stale nonces.
- **Fix.** A device whose first try fails asks every voucher of its networks on its LAN.
- **Cost.** One more request on the LAN for each failed try.
- **Test.** `TestAFileFromEitherVoucherOfASiteRenewsAllOfIt` in `internal/core/lease`.
