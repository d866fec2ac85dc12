# A change overtook the removal that stood in for the one ahead of it

- **Found by** the simulator, at seed 73003293.
- **How it showed.** Two proposals of one removal each had a change queued behind them, and one of those chains was saved out of sight. The log held that chain's change ahead of the removal.
- **Cause.** An opener can carry only one of the proposals. The change behind the other was then placed by its time alone, and its proposer's clock was slow.
- **Fix.** The proposal that is carried takes the omitted one's place, if that is earlier and the listed entries allow it. Voters of every release accept that order. One that was made later, as after a false alarm, does not move.
- **A wrong guess.** That the two were made in the same millisecond. The omitted one had no time, because a tool had made it for a complete order.
- **Found again** at seed 81022306. A listed opener had the stand-in behind changes that had landed since, and those, ranked late, held it back. What an opener leaves out now comes first, as it does for the voters.
- **Cost.** None.
- **Test.** Those seeds, in `TestSeedsThatOnceFailed`.
