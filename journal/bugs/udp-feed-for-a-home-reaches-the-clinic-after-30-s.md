# A UDP feed for a home reached the clinic after 30 s

**Found by** an independent tester (a model) of [the fix](udp-to-the-clinic-stays-dropped-after-a-move.md) that caused it.

**How it showed.** A laptop fed a home's machine every second. After its Wi-Fi reconnected, or with 66,000 callers that day, the feed went to the clinic's machine with that address.

**Cause.** A caller was renewed only while it was in the day's set, which any loss of the address emptied, and which takes no entry when full.

**Fix.** What matters is who a caller was, not where the machine is now. A caller that a proof covers is never noted. Any other is renewed by each answer, and no move forgets it. The sets are emptied only by a new proof that leaves no neighbour in doubt. The rules also stay while the machine has no uplink, so none slips by as it reconnects.

**Cost.** After a move between two unproved LANs that clash, datagrams for the clinic's machine with a former caller's address and ports stay dropped while they keep coming. So do those to a clinic's machine that called while its gateway gave no proof.

**Test.** `TestAHomesCallerIsKeptInMindWhenTheLaptopReconnects`. The full set was checked by hand.

**Tried, or left.** Emptying the sets when the router's MAC changes would send the first home's feed to the clinic from the second. That still happens on an uplink that does not clash.
