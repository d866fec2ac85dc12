# A restored server's receipt gave a false last packet

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** The records server was restored from a backup after the thief's visit. The removal's record gave a time from before the theft as its last packet.

**Cause.** The receipt also says since when the device has missed nothing, but the record printed an earlier time as exact.

**Fix.** The record says "or later", and its JSON has `or_later`.

**Cost.** Such a record is of version 8, which the seventh release cannot verify. Any other is still of version 7.

**Test.** `TestALastPacketFromBeforeAGapIsOnlyABound` in `internal/device/incident`.
