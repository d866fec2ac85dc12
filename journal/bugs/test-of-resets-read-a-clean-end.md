# A test of resets read a clean end under load

**Found by** a developer (a model), in a run of all tests on a loaded machine. The fault was the test's.

**How it showed.** In `TestAGatewayWithNoNotesResetsTheEndThatWaitsToo` the routed machine read EOF where it should be reset. Twenty copies on four cores failed 65 times in 401.

**Cause.** The connection was not yet idle when the gateway stopped, so its last acknowledgement was lost. The routed machine sent its byte again, and the next gate rightly reset it.
A socket reports a reset once: the test's own write took it, all 65 times, and the read then saw EOF. The captures that were read have that repeat and that reset, and no FIN.

**Wrong guesses.** That a recent fix ended the stream cleanly. That the gateway resets such a connection by itself after a while: a pause before the write did not show it.

**Fix.** `idlePair` waits until neither end has a byte under way. No assertion or limit changed. `TestAReaderWhoseOwnGateHasNoNoteIsAborted` had the same race,
and other tests could have got their reset from a repeated byte, and not from the gate's own prompt.

**Test.** The same twenty copies then passed 400 times in 400.
