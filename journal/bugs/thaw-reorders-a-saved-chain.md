# A thaw reversed a chain that its own signers had saved

- **Found by** a model that read the simulator's excuses, and repeated one case on the real programs.
- **How it showed.** Two admins saved two changes in one chain. A spare copy of a key saved the second in a rival entry. The thaw logged the second first.
- **Cause.** In a term with rival saved entries, the carry order went by the proposers' clocks, and took each change at its earliest entry. The simulator skipped its check of order in every run with a double signature.
- **Fix.** In such a term a change comes after all that any saved chain puts ahead of it. Clocks break only ties and contradictions.
- **First tries.** Counting only the chains of the forked term left 2 of 1,348 runs out of order, since a chain can go on in a later term. One of those still failed while a contradicted step also cut the rest of its chain loose. Of 15,400 later runs, one showed a fork that went unseen because one side was accepted, and so not listed.
- **The simulator** now checks the order in those runs too. It excuses a pair in four cases: the vouchers sealed a rival chain, the change was passed only thanks to a double-signer, saved chains together have the other order, or no signer knew that the chain was saved.
- **Two more ways** showed in later runs: [a second change of admins](thaw-logs-a-second-change-of-admins-late.md), and [a stranded parent](opener-reorders-a-stranded-chain.md).
- **The last sweep** was `-seeds 172000000:172004000`, with 7,700 runs. None forked or lost a change. Two showed the stranded parent, and 29 had an excused pair. Before the last fix to the order, 3,000 storms with restores from seed 160000000 all passed.
- **Cost.** Where the two orders differ, this release's tools and the last one's refuse each other's thaws. A quorum must then use one release.
- **Test.** Four seeds in `TestSeedsInWhichAChangeWasPassedOver`, in `internal/proof/sim`.
