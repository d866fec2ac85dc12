# Reading old formats without working in them

**Problem.** Seven known issues, and about 1,000 lines, existed so that today's tools could go on making changes in formats 1 to 4.
Each fault came from a signature or an entry that lacks a fact, and a released format cannot gain one.

**Decision.** Such a log takes removals, a thaw, a reseat, the end of a delegation, and a switch to format 5 or later. The tools sign every removal as a certificate.
They write no date, handover or strike, and devices no longer guess who decided an old order. A model's review of the protocol proposed this. Five parts of its plan were changed.

| the plan | why not | what was built |
|---|---|---|
| log removals only with the switch | the group secret would not rotate, and a stolen voucher would keep its seat. A thaw can close the quorum that signed an unlogged removal | they are logged as before. The votes still sign orders of the old form, so those must still be read |
| delete dates and qualifiers | release 66a9f5b0 writes both in format 3. Its devices would obey a dark site's order that upgraded ones refuse. They would also take a relayed, incomplete order for an obeyed one | a ledger still reads and passes on both |
| switch only to the newest format | 9,800 devices take weeks to upgrade, and nobody could be enrolled meanwhile | format 5 is allowed too, since the previous release reads it |
| refuse every change that waits | the switch stands behind those in the queue. Passing one takes a quorum who never voted for it, or its rejection | what waits can be finished. Only a change of admins, of the panel, or of a device's networks or routes waits for the switch, unless a reseat has to adopt it |
| certificates alone end "stands only there" | an old log had only its present authority open. A removal at a site that had missed a rise then stood only there, where dates had carried it in format 3 | see below |

These were weighed by reading, apart from the last, which `TestAnOrderThatAClinicObeyedAcrossARiseStandsEverywhere` showed.

## Which former admins count

Opening former authorities as format 4 does would have handed long-retired keys of a format 1 log a power that they did not have, at an upgrade, with nobody's consent.
An approval names its authority just as a date does. So an authority is open if dates would keep *every* one of its quorums in force. Nobody gains a power, and the same history now stands in formats 1 and 2.

That is narrower than dates in one case: after three of nine have retired, no certificate of the nine counts, though one by five who serve would have had good dates.
Those five are usually today's quorum too, and then it counts anyway. Otherwise the site reports the device.
A device of 66a9f5b0 follows such a certificate only once the removal is logged.

## What it cost

- In an old log, a removal that only the previous release's tools sign has no named deciders on upgraded devices.
- Deleting the guessing showed a race. If the votes' order reached a device ahead of the certificate, the device dropped the certificate as a repeat. It now keeps one that names its deciders.
- The simulator's admins can no longer change in format 3, apart from a thaw. So only unit tests now cover how dates and handovers are read. Its landing runs moved from format 4 to 5.

## What was deleted, and checked

The product lost 938 lines and gained 250. What stays of the plan's list reads or relays 66a9f5b0's orders, dates and texts.
Fresh seeds ran without a failure: 3,510 storms that begin in format 3 or 4, 963 others, and 600 landing runs. That is too few to test a rate of 1 in 20,000. No storm begins in format 1 or 2.
