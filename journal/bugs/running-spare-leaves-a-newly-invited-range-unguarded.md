# A running spare leaves a newly invited range unguarded

**Found by** an independent tester (a model) of the last fixes to the host's guards.

**How it showed.** A gateway that waited to be added joined again, by an invitation with a new range. Its subnet's packets for that range went to the provider in the clear. `join` says nothing of a restart.

**Cause.** The daemon reads the invitations' ranges only when it starts.

**Fix.** None was tried: it was found too late to test one.

**Test.** `e2e/known/running-spare-leaves-a-newly-invited-range-unguarded.sh`, expected to fail.
