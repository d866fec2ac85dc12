# UDP to the clinic stayed dropped after a move

**Found by** an independent tester (a model) of the second fix for [a LAN's answers](udp-answers-for-a-lan-enter-the-mesh.md), which caused it.

**How it showed.** A routed machine had sent a laptop a datagram on the clinic's LAN. After a move to a LAN with the same numbers, what the laptop sent it between those ports was dropped for good.

**Cause.** Each drop renewed both sets of callers. So the 30 s entry that outlasts a move filled the emptied set again, for a day.

**Fix.** A caller on a proved link is not noted, and a proof forgets those that were heard before it.

**Cost.** It stays dropped if the clinic's LAN was never proved.

**Test.** `TestAClinicsCallerIsReachedByTheTunnelAfterAMove`.

**Tried, or left.** Renewing only a caller that was still in the day's set [sent a home's answers to the clinic](udp-feed-for-a-home-reaches-the-clinic-after-30-s.md). Its test took a new address on the same home LAN for a move, and required that the caller be forgotten, so it was replaced.
