# `visits` listed a machine that had only answered

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A laptop's kernel answered a datagram with "port unreachable". The sender's journal, and later the laptop's removal record, said that the laptop had called.

**Cause.** Every ICMP error was filed as a call by its sender.

**Fix.** An error from a flow's own end is filed under that flow. A gateway's error about another machine is still filed as the gateway's.

**Cost.** None.

**Test.** `TestAnICMPErrorIsNobodysCall` in `internal/core/policy`.
