# UDP to the clinic stayed dropped after a move

**Found by** an independent tester (a model) of the second fix for [a LAN's answers](udp-answers-for-a-lan-enter-the-mesh.md), which caused it.

**How it showed.** A routed machine had sent a laptop a datagram on the clinic's LAN. After a move to a LAN with the same numbers, what the laptop sent it between those ports was dropped for good.

**Cause.** Each drop renewed both sets of callers. So the 30 s entry that outlasts a move filled the emptied set again, for a day.

**Fix.** Only a caller that is still in the day's set is renewed.

**Cost.** With over 65,536 callers, a stream of answers is kept out of the mesh for only 30 s after the last question.

**Test.** `TestSendingDoesNotKeepACallerOfAFormerLANInMind`.
