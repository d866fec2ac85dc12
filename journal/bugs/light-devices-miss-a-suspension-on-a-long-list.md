# Light devices missed a suspension on a long list

**Found by** an independent tester (a model) of cut-off. With no fault, 6 of 16 devices went on serving a suspended laptop.

**Cause.** The list of what light devices follow was cached before the suspension was recorded, and only the first 128 keys of an order were considered for a push.

**Fix.** A light device follows every signature against any device that the quarantine covers. That no longer depends on who is suspended.

**Cost.** More pushes on the LAN under quarantine.

**Tests.** `TestALightDeviceSuspendsJustWhatAFullOneDoes`.
