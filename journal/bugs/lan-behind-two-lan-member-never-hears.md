# A LAN behind a device on two LANs never heard

**Found by** an independent tester (a model) of orders and routes under faults. An imaging LAN lost its uplink. A workstation on it and on the staff's LAN barred the thief at once, and the imaging LAN had not after 141 s.

**Cause.** A device drew its few sources from all its neighbours together, so all of them could lie on one LAN, and nobody on the other need choose it.

**Fix.** A device that has neighbours on several LANs also takes a gateway and M members on each as sources.

**Cost.** Up to M + 1 more links for each LAN, at such devices alone.

**Tests.** `TestAnOrderCrossesADeviceThatIsOnTwoLANs` and `TestNeighboursAreDividedOnlyAmongSeveralLANs`.
