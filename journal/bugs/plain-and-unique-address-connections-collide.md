# Connections by a plain and a unique address collided

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** Of 300 and 300 connections to one machine, 3 to 21 of the older died.

**Cause.** Two with one source port are one to the machine, and the later SYN replaced the flow.

**Fix.** The later one is refused with a reset.

**Cost.** A program that uses both addresses of a machine sees about one refusal in 28,000 for each connection that it holds by the other.

**Test.** `TestASecondCallByAnotherAddressLeavesTheFirst`.

**Tried, or left.** Translating the port would carry both, but not through a restart.
