# An idle connection from a port that had just been used was reset

**Found by** an independent tester (a model) of connectors under live flows.

**How it showed.** A client called an `--expose` twice from one port. The second connection worked, lay idle for 200 s, and was reset.

**Cause.** Ending the first one's TIME_WAIT sent a reset, after the gates had filed the new SYN. The client ignored it, but the gates took the new connection for closed, and kept it for 3 minutes.

**Fix.** The answer to a SYN undoes any close that a gate has seen before it. That covers any stack's late reset, and not only this one's.

**Cost.** None.

**Test.** `TestAResetForTheLastConnectionDoesNotEndTheNextFromThatPort`.
