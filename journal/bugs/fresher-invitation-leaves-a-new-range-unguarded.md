# A fresher invitation left a new range unguarded

**Found by** an independent tester (a model) of the fence of a device that waits to be added.

**How it showed.** A spare joined again with an invitation that named a new range, and forwarded that range's packets to its provider in the clear.

**Cause.** `join` saved the ranges only if there was no fence file.

**Fix.** It adds the missing ranges, unless the file is a member's.

**Cost.** None. A daemon that was already running [needed another fix](running-spare-leaves-a-newly-invited-range-unguarded.md).

**Test.** `TestAFresherInvitationWidensTheFenceOfADeviceThatWaits`.
