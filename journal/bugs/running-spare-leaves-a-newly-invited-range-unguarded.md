# A running spare leaves a newly invited range unguarded

**Found by** an independent tester (a model) of the last fixes to the host's guards.

**How it showed.** A gateway that waited to be added joined again, by an invitation with a new range. Its subnet's packets for that range went to the provider in the clear. `join` says nothing of a restart.

**Cause.** The daemon reads the invitations' ranges only when it starts. The watch never read them, and `join` and the daemon both wrote the file that held them.

**Fix.** `join` alone writes the ranges, to a file of their own. Whichever process keeps the guards of a device that is no member reads it at each turn.

**Cost.** A daemon that waits to be added looks once a second, and the range is open until then. The watch looks every 5 s.

**Test.** `TestASpareGuardsANewlyInvitedRangeWithNoRestart`.
