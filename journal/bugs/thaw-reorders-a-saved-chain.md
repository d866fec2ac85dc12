# A thaw reversed a chain that its own signers had saved

- **Found by** a model that read the simulator's excuses, and repeated one case on the real programs.
- **How it showed.** Two admins saved two changes in one chain. A spare copy of a key saved the second in a rival entry. The thaw logged the second first.
- **Cause.** In a term with rival saved entries, the carry order went by the proposers' clocks, and took each change at its earliest entry. The simulator skipped its check of order in every run with a double signature.
- **Fix.** In such a term a change comes after all that any saved chain puts ahead of it. Clocks break only ties and contradictions.
- **First tries.** Counting only the chains of the forked term left 2 of 1,348 runs out of order, since a chain can go on in a later term. One of those still failed while a contradicted step also cut the rest of its chain loose.
- **The simulator** now checks the order in those runs too. It excuses a pair in three cases: the change was passed only thanks to a double-signer, another saved chain has the other order, or no signer knew that the chain was saved.
- **Cost.** Where the two orders differ, this release's tools and the last one's refuse each other's thaws. A quorum must then use one release.
- **Test.** Three seeds in `TestSeedsInWhichAChangeWasPassedOver`, in `internal/proof/sim`.
