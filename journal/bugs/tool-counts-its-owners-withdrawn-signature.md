# A tool counted a signature that its owner had withdrawn

- **Found by** the simulator, at seed 81030981 in format 3.
- **How it showed.** Two admins signed against a device and withdrew, one of them signed again, and a third signed. A tool then read a device that had heard no withdrawal, and took the three for a complete order. So did a peer that synced with it.
- **Cause.** The new signature names the other admin's withdrawal, and at that device it had replaced the old one. But the old one was still in a vote, and a reader counted the votes before the orders.
- **Fix.** A reader takes the renewed signatures first.
- **A wrong guess.** We had meant to load the owner's withdrawals first. That would have left the peer, and every other admin's tool.
- **Cost.** None. A message that also brings a seal is read as before, since the seal may raise the quorum. Its reader is then like any device that has not heard a withdrawal (W2).
- **Test.** `TestAReaderOfWhatWaitsCountsNoSupersededSignatureInAVote`, and that seed.
