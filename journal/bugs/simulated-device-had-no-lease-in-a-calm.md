# A simulated device had no lease in a calm

- **Found by** the network simulator, in one of 100,030 seeds at 3d17206. The seed was not recorded.
- **How it showed.** A device had no lease 20 s after every fault had ended.
- **Not reproduced.** 600 `tiny` seeds at that commit and 4,600 at b58bcca, all with a lease of 2 minutes to make it likelier, missed no lease. Nor did [the other later runs](../keeping-to-budgets.md#the-runs). They are too few to show that it is gone.
- **Begun.** Of the seeds from 100,000 to 102,000 at that commit, none with a lease of 2 minutes missed it. The machine had no room for more.
- **Not tried.** `qmesh-lab reach --seeds 100000:200030` at 3d17206 would name the seed, in six or more hours of processor time.
- **Test.** None, since nothing is known to show it.
