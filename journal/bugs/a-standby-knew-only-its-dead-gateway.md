# A standby knew only its dead gateway

- **Found by** an independent tester (a model) of the pair's landmarks.
- **How it showed.** On a routed LAN with no router, a power cut killed the gateway. The standby, which had not moved, carried nothing until `qmesh failover --here`.
- **Cause.** It learned landmarks only from its own ARP table, and an idle standby talks only to its partner.
- **Fix.** Each member tells the other of the machines that have just answered it, and the other asks them itself. A sweep of the LAN was rejected, since it fills the ARP table and knocks at every medical device.
- **Cost.** Up to 400 bytes in a reply between the two. Only a partner that asks is sent the new field.
- **Test.** `TestAnIdleStandbyLearnsTheLeadersLandmarks`.
