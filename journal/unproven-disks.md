# What proves that a restored voucher is current?

**The problem.** An independent tester (a model) forked the log with one restored voucher, and let a removed laptop back in with four other restores.
Seals, grants and answers to polls each had their own idea of when a restore was over.

**The rule.** A restored sealer seals nothing, grants nothing and answers no poll until one of these holds:

1. Enough vouchers that do answer have been heard to include one of every quorum that it was in.
2. A whole quorum of admins has voted for one entry at this device since it started.
3. A whole quorum's votes for one entry are dated since it started, and one voucher answers. For a reseat, no voucher need answer.
4. With no voucher to answer, [two devices date such votes](bugs/phone-admins-cannot-wake-a-restored-voucher.md). Or they are dated since the restore, every device answers with nothing newer, and most of them (two at least) have kept their disks.
5. An entry is saved, and a quorum's tools have [signed a challenge](bugs/restored-voucher-deadlocks-with-nothing-to-sign.md) of this run.

Except in a reseat, the admins' entry counts only if it passes over no entry that may have been sealed. The new quorum shares an admin with every old one.
That admin's tool refuses an older log, or sends its old vote again. An entry may have been sealed if its votes and the admins who have not been heard since make a quorum.
At first only votes with old dates counted, and [a resumed clock forked the log](bugs/restored-voucher-with-a-resumed-clock-forks-the-log.md).

| option | why not |
|---|---|
| Every device in the old roster answers | The earlier rule. All may be as old, and the last to answer was the stolen laptop |
| Any fresh quorum | The shared admin may have voted for the lost entry without seeing it saved, and then helps a rival to its place |
| A quorum signs at each restored voucher | Sound without clocks, but a mesh of 140 gateways would need about 70 rounds |
| Dated votes alone | A restored machine's clock may have gone back too, and old votes then look new |
| Only a reseat | Sound, but takes 7 of 9 admins and two rounds for every move to a new disk. It remains the way out |
| A field in the answer that says "restored" | The previous release refuses unknown fields. It understands silence |

**Cost.** A restored sole voucher, or two restored vouchers of three, stay down until a quorum signs. Only the first case was so before, and only while a device was off.

**What remains.** If the admins' vote records are restored with the voucher, and the devices that know more stay off, nothing holds a trace of the lost entries.
A restored voucher of the previous release still answers polls.

**A wrong guess.** The fresh quorum was thought to be enough, because "one of them would have refused". With five admins on real daemons, the shared admin's tool did not refuse: it had cast the first vote, and never seen the result.

**The fourth proof came later.** Without it, `scenarios/independent/one-gateway.yaml` failed: admins who sign at a laptop could never wake a sole voucher.
The devices' word alone was rejected again, because a removal that was signed at the gateway overnight is on no other disk. Votes of any age were rejected, because a laptop may hold an entry whose seal it missed.
At first it took [votes from the minute before the start](bugs/sole-voucher-trusts-votes-from-before-its-restore.md), since the scenario's admins sign two seconds before that.

## What no rule can give

Take two histories. In one, an entry is accepted after the backup and reaches a laptop, which is then switched off. In the other, nothing happens after the backup.
If the vouchers and the signers' vote records are all restored, everything that can be asked is the same in both, byte for byte.
So a rule that lets the second mesh go on lets the first fork. To wait for every device would stop the mesh for good at its first lost laptop.

The same holds for an admin's disk that goes back to a snapshot, or a FAT stick that is restored with its files' times. If the forgotten vote has not reached the device at hand, the tool sees just what it saw before that vote.

## In the simulator

`TestRestores` restores any number of vouchers, has the admins follow the runbook, and checks every promise. At first [one storm in ten landed no further change](bugs/restored-vouchers-seal-neither-of-two-saved-entries.md).
In 9 of 200 the oldest entries were on no disk any more, so a voucher must fetch only those that some member holds.
