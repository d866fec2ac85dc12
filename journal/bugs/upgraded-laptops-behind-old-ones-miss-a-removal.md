# Upgraded laptops behind old ones missed a removal

**Found by** an independent tester (a model) of upgrades. After a switch of format, they served a removed laptop for over 60 s.

**Cause.** Their sources could no longer read the log, but answered checks, and so were never replaced.

**Fix.** Checks give the sender's latest format, in a byte that was zero. Only neighbours that read as much count towards a device's rank, so the lowest upgraded keys become borders.

**Cost.** While a site is half upgraded it has up to M more links to hubs, and more checks on its LAN.

**Tests.** `TestUpgradedDevicesDoNotCountOnThoseThatTheLogHasLeftBehind`.
