# A leader that lost an unshared LAN kept the lead

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** After a plain `qmesh route add`, the leader lost that cable, and the subnet stayed out of reach until a drill.
- **Cause.** Only LANs with a shared address counted.
- **Fix.** Each tells the other how many routed LANs it is on, and the one on fewer yields to a ready partner after 1 s.
- **Cost.** Where only one machine is on such a LAN, the lead returns to it after a drill. `status` still calls the other ready.
- **Test.** `TestALeaderYieldsForALANWithNoSharedAddress`.
