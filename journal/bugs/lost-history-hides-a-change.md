# Lost history hid a saved change, or stopped the log

- **Found by** the simulator, in 3 of 26,000 storms with restores.
- **How it showed.** Restores lost every copy of an accepted entry, so nobody could tell whether an older change had landed. A saved one was then never logged, and no tool showed it. If it lay above the head, no opener could carry it or leave it out.
- **Cause.** An unknown fate was taken for done. The survey hid the change, and its holders neither passed it on nor gave it to a tool.
- **Fix.** `pending`, the console and the approval page warn of such a change until the membership shows its effect. A device passes its entry on once each voucher that it is linked to has failed to supply the history. Nothing signs the change unasked, and proposing it again makes a new one. If it is in the way, an opener may omit it once each of its voters passes `--leave-out`.
- **Not chosen.** Owing it under a new id, as for a cancelled change. Agents sign those unasked, so a grant that had landed and been revoked could come back. Using `reject` as the word would have mixed it up with a rejection from before the history was lost.
- **Cost.** The warning cannot be dismissed, so it stays if the change is no longer wanted. A change that was left out is logged late if the history comes back. The word can be given only on the command line.
- **The simulator** counts such a change as kept only if every member warns of it or shows its effect, and none can tell its fate.
- **Tests.** `TestLostHistoryHidesNoChangeAndDoesNotStopTheLog` in `internal/proof/sim` has the three seeds. `TestASavedChangeOfUnknownFateIsShownUntilItIsProposedAfresh` and `TestOnlyItsVotersWordLeavesOutAChangeOfUnknownFate` are in `internal/core/signer`, and `TestLeaveOutLetsACommandPassAChangeOfUnknownFate` in `internal/people/cli`.
