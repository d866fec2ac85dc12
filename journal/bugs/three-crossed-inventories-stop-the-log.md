# Three crossed inventories stopped the log for good

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Three admins each proposed 11,000 phones at devices that were out of touch, and all approved all. None landed or could be rejected, and nothing else could be proposed.
- **Cause.** An opener had to carry every decided change, and these did not fit one entry. The limit on what may wait allowed for a race of two.
- **Fix.** An opener carries the first changes that fit. It may leave out only later ones that a quorum has signed, and every tool lands those next. Reseats and thaws no longer count against the limit.
- **Cost.** One more round of votes for each further entry. The log can still stop if a quorum runs tools of 724c1cf4, which refuse such an opener.
- **Test.** `TestCrossedChangesThatFitNoOneEntryAllLand` in `internal/core/signer`.
