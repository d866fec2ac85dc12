# `access` answered from an export that only `log verify` refused

- **Found by** a developer (a model), by reading.
- **How it showed.** A quorum could seal a roster that does not follow from its entry, and `access --history` answered by it.
- **Cause.** For speed, its replay checks only the roots that the headers give, and takes the last roster as it is.
- **Fix.** The audit of `log verify` runs beside that replay, without the signatures. Checking only the final roster's keys and names would have missed a device that was kept against its removal. A voucher's own answer is unchanged, since its gate went by those rosters.
- **Cost.** An answer from a file takes as long as that audit, which was measured at 12 s for 100,000 members and 50,000 entries, where it took 5 to 7 s.
- **Test.** `TestAnExportThatBreaksTheRulesGivesNoAnswer` in `internal/people/audit`.
