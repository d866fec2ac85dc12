# After eight replacements, a standby was never ready

- **Found by** a reviewer (a model) of the stated limits.
- **How it showed.** A gateway with a phone from before format 6 had eight former keys. Its standby could not save those and the gateway's own.
- **Cause.** The log cannot say which of the keys such a phone dials, so the gateway gave them all.
- **Fix.** A gateway with that many notes the key that each phone is heard under. Once it has heard every phone that the log is silent about, it gives only those keys.
- **What is left.** While one such phone has not been heard, the standby is rightly not ready. `edit --via` ends that.
- **Test.** `TestAfterEightReplacementsAStandbyIsGivenTheKeysThatItsPhonesWereHeardUnder` in `gateway/pair`.
