# A large site heard late behind faulty laptops

**Found by** an independent tester (a model) of known faults. Among 700 devices, three had not heard after 45 s.

**Cause.** The gateway told only the 168 lowest keys, and the others seldom check it.

**Fix.** After each change of its digest, the gateway checks its whole LAN over 20 s.

**Cost.** One check for each device and order: 150 a second among 3,000.

**Tests.** `TestADeviceOfALargeSiteWhoseSourcesAllLieHearsInTime`.

**What is left.** A lost check is not repeated.
