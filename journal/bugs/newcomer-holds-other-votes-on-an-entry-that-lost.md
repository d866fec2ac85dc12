# A newcomer held other votes on an entry that had lost

- **Found by** the simulator, in landing seed 4571032247.
- **How it showed.** One entry retired an admin and added a device. For 90 s that device then showed the retired admin as the only backer of an entry that had lost its place, where the others showed a serving admin. All held the same accepted log.
- **Still open.** The cause is not traced. The seed passes at 66a9f5b0, which has another planner and does not start it in the same format, so we do not know whether the fault is new.
- **Test.** `TestKnownIssueANewcomerHoldsOtherVotesOnAnEntryThatLost`.
