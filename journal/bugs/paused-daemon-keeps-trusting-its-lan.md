# A paused daemon kept trusting its LAN

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A machine was moved while its daemon was paused, and sent to the new LAN unencrypted.
- **Cause.** Only the daemon could end a proof, and the watch stood aside for it.
- **Fix.** The watch follows the saved proofs too, and closes the LAN of one that ends. The daemon's own repair lifts that once it has looked again.
- **Cost.** The watch lists the links beside a running daemon. It cannot follow a proof that the disk refused.
- **Test.** `TestTheWatchEndsTheProofOfAPausedDaemon` in `e2e/guards`.
- **Not chosen.** A proof that times out in the kernel would leak until then, and would cut a paused machine off from its own clinic.
