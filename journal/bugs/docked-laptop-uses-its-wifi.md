# A docked laptop used its Wi-Fi

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** Once its LAN was routed, its traffic there left the cable.

**Cause.** Proved links were ranked by their index.

**Fix.** They are ranked by the metrics of their own routes.

**Cost.** None.

**Test.** `TestAProvedLANIsReachedByTheMachinesPreferredLink`.
