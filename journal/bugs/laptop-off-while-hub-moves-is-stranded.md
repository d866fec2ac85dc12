# A laptop that was off while the hub moved was stranded

**Found by** an independent tester (a model) of orders and routes under faults. The laptop got the whole log from the old hub, never learned the new hub's address, and stayed lapsed.

**Cause.** The new hub's record came before the entry that seated it, and was dropped. After the entry the old hub was no source, and records are compared only with sources.

**Fix.** A device with no hub in reach also links to [former hubs](returning-vouchers-never-hear-of-their-reseat.md), and so compares records with them.

**Cost.** None while a hub answers.

**Test.** `TestADeviceWithNoHubTurnsToAFormerOne`.
