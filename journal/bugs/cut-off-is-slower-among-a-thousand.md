# The cut-off among 1,000 daemons is 9 ms slower (open)

**Found by** timing `qmesh-lab cutoff --daemons 1000` in turn with the fourth release, on 32 idle cores. Each run has 20 removals, and each pair of rows ran in turn.

| build | median of each run | a gateway's processor time after an order |
|---|---|---|
| the fourth release | 31, 29, 30 ms | 82 ms |
| 92f1a5ba | 39, 40, 39 ms | 47 ms |
| 02c2b9aa, just before large sites formed tiers | 40 (on a busy host), 32, 31 ms | 86 ms |
| 773bcdba, with tiers, and before new logs began in format 4 | 38, 43, 37 ms | 48 ms |

**A wrong guess.** A first comparison had seven removals in a run, and showed no clear difference. The first few removals of a run are the slowest in the fourth release, so short runs hide the change.

**Likely cause.** Not format 4. The tiers are the main change between the last two rows. They halve a gateway's work by giving it to laptops, and on one machine those compete with the daemons
that have yet to read the order. No profile has confirmed that. With real delays, in short runs of `co-op-wan`, the medians do not differ.

**Also seen.** One run on a shared machine had a median of 67 ms. Its worst was 491 ms, all of it spent at the device that took the fifth signature. No run on idle cores showed that, and the cause is not known.
