# A pair lost its standby when its only subnet was changed

- **Found by** an independent tester (a model) of concurrent changes, in a unit test.
- **How it showed.** A `route add` and a `route remove` waited together. The pair kept its standby only if the addition landed first.
- **Cause.** A gateway with no subnet has no standby, and a later subnet does not bring one back.
- **Fix.** From format 6 on, the roster notes that the pair ended with its last route. A route whose proposer had not seen that withdrawal resumes the pair, so both orders give the same. A later route does not, and neither does any once the standby is retired, removed or given another role. In earlier formats the tools refuse to approve the removal until the addition is saved.
- **Cost,** before format 6. The removal takes a second round. If it is ahead in the queue, the admins reject it and propose it again. One that has its quorum before anyone hears of the addition would still end the pair. So `route remove` refuses a pair's last saved route in such a log, and only an earlier release's tool can propose it.
- **Test.** `TestRenumberingAPairKeepsItsStandbyInEveryOrder` in `roster`, and `TestAPairThatIsRenumberedByTwoChangesKeepsItsStandby` in `signer`, and `TestBeforeFormat6APairsLastSavedRouteIsNotWithdrawn` in `cli`.
- **Tried.** Going by the order in `pending` failed for rivals, which land in the order in which they were made. A retester (a model) then showed that an approved removal can pass an addition that is ahead of it. Having the log bring the standby back was ruled out on paper, since that undoes an approved restriction. That was wrong for a concurrent route: the admins approved the end of a subnet, and in the other order the pair already lasted.
- **Rejected,** on paper. A pair that outlived its last route would only move the race: a pairing that lands before that route's removal would then stand, and one that lands after it would fail.
