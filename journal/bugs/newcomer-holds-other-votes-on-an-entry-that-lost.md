# A newcomer held other votes on an entry that had lost

- **Found by** the simulator, in landing seed 4571032247.
- **How it showed.** One entry retired an admin and added a device. That device then showed the retired admin as the only backer of an entry that had lost its place, where the others showed a serving admin. All held the same accepted log, and the same votes. `approve --all` at the newcomer would have left the change out, as one that only retired admins had signed.
- **Cause.** The retired admin had voted and taken that back. The serving admin's vote said that it had heard the withdrawal, so the two votes never count together. The other devices held the withdrawal, and dropped the right vote. No device takes a withdrawal from a key that has retired, so the newcomer never got it, and broke the tie by the order of the keys.
- **Fix.** Short of a quorum, the serving admins' votes are chosen first, and a retired admin's count only beside them. Quorums are judged as before. Passing on retired keys' withdrawals would have let those keys fill every device's book.
- **Test.** `TestANewcomerPrefersAServingAdminsVoteToARetiredOnes`.
