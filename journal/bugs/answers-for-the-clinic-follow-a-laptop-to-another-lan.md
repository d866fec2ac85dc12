# Answers for the clinic followed a laptop to another LAN

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A clinic's machine subscribed to a laptop's feed. The laptop moved to a LAN with the same numbers, where a stranger got 150
datagrams in 30 s.

**Cause.** The kernel's record of who began a flow outlives the link that it began on.

**Fix.** When a network goes, its link's carrier changes or its proof ends, the flows that it began are deleted from the kernel's table. A machine
that is still there takes its flow up again with its next packet.

**Cost.** After a carrier's loss on a clashing LAN, a flow in which only this machine sends waits for the other end.

**Test.** `TestAnswersDoNotFollowALaptopToAnotherLAN`.

**Tried, or left.** A mark on each flow would share its bits with other programs, and would need a process to change the rules just the same. With no
process, nothing notices the move.

The filter could tie a flow to its peer's MAC with no process, but only in a table that is hooked to each link, from Linux 5.16 on. A saved ruleset that held it would fail to load while a link is absent,
and the owner's firewall with it. That was not built.

**Second fix.** With no process, the lasting table answers a neighbour's port only for 5 s after that has sent, which is as long as a process may take to notice a move. `TestWithNoProcessOnlyAPortThatHasJustSentIsAnswered` shows it.
A later answer waits for the caller's next packet, but only while both the daemon and the watch are down. Each packet from a LAN with fenced numbers costs one update of a set. Refusing every answer would lock an admin out of the machine.
