# A large site heard late behind faulty laptops

**Found by** an independent tester (a model) of known faults. Among 700 devices, three had not heard after 45 s.

**Cause.** The gateway told only the 168 lowest keys, and the others seldom check it.

**Fix.** After each change of its digest, the gateway checks its whole LAN over 20 s.

**Cost.** One check for each device and order: 150 a second among 3,000.

**Tests.** `TestADeviceOfALargeSiteWhoseSourcesAllLieHearsInTime`.

**A lost check** was at first not repeated. It is now made again each second, up to three times, until the device shows the gateway's digest. That costs three more checks for each device that is off. `TestAGatewayRepeatsTheChecksOfItsRollThatAreLost` shows it.
