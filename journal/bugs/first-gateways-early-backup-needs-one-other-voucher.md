# The first gateway's early backup needed only one of two other vouchers

- **Found by** an independent tester (a model) of the operator's tools and disks.
- **How it showed.** A gateway was restored from when it was the only voucher. With one that had been off, it leased itself and a laptop whose removal it had once sealed.
- **Cause.** There were three. Alone, it recovered on its own word, and took its seat among the three before that was taken back. It was not taken back at all if it sealed their seating a second time. And until it caught up it answered the other voucher as if sure, as would any disk from before its device was a voucher.
- **Fix.** Recovering alone says nothing about a later seat. And an answer from before the present sealers confirms nobody, as was already so for a grant.
- **Tried first.** Only the seat. The restored gateway then stayed shut, and the other voucher still renewed.
- **Cost.** After a change of vouchers, a sealer confirms others only once it holds that change. A restored sole voucher that adds vouchers before its first lease must hear from them as any restored one does.
- **Test.** `TestAVoucherRestoredFromWhenItWasAloneHearsFromBothOthers` in `internal/core/replica`.
