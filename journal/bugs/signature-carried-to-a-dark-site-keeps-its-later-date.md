# A signature that was carried to a dark site kept its later date

**Found by** an independent tester (a model) of changes of the quorum.

**How it showed.** The quorum rose to seven while a clinic was dark. One admin signed against a thief at head office, and then named the same removal at the clinic, where four others had signed. The clinic obeyed, and nobody followed it.

**Cause.** The tool handed the clinic the signature with its date from after the rise, so only four counted as given under the former quorum.

**Fix.** It dates the signature again at the device that is behind.

**Cost.** One more signature by the key. The third release's tool does not do it.

**Test.** `TestAnOrderThatAClinicObeyedAcrossARiseStandsEverywhere` in `internal/core/signer`.

**Still open.** A site that has also missed the switch to format 3 gets no dates, because its neighbours on the second release refuse any message that holds one. Unless the removal was handed over, its order is outdated.
So is one that a handover of format 1 held, after the switch: that entry commits to a mandate without it, and a retired admin cannot withdraw, so waiting could block the switch for good. `known_test.go` shows both.
