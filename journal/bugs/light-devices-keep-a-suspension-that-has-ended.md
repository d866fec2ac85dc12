# Light devices kept a suspension that had ended

**Found by** an independent tester (a model) of known faults. Up to 5 of 16 laptops refused a device that their gateway had released.

**Cause.** A signature that suspends nobody still uses up its admin's share. Light devices were not sent it.

**Fix.** They get [every signature that bears on a suspension](light-devices-miss-a-suspension-on-a-long-list.md).

**Cost.** None beyond that fix.

**Tests.** `TestALightDeviceSuspendsJustWhatAFullOneDoes`.
