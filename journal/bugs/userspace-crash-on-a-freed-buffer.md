# A busy server in userspace mode crashed on a freed buffer

**Found by** a run of the lab, once, after about 200 devices had rebooted. A model found the cause by reading.

**How it showed.** `panic: Incrementing non-positive count on buffer.chunk`.

**Cause.** The repeater and the reader shared one `PacketBuffer`. Reading its TCP header replaces a shared chunk, while the reader held no lock.

**Fix.** The repeater keeps a clone, and sends clones of that. It notes a frame's flags when it takes it, and never reads a header again.

**Cost.** One more clone for each frame.

**Test.** `TestEachFrameHasOneOwnerUnderLoadAndLoss`, which also runs under the race detector.

**Tried, or left.** The crash itself was not reproduced. The test shows the sharing.
