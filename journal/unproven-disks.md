# What proves that a restored voucher is current?

**The problem.** A voucher that comes back from a backup may have forgotten an entry that it sealed. If it seals a rival, the log forks. If it grants leases, a removed laptop is let back in.
An independent tester (a model) did both. Over two releases the fixes grew to eight kinds of proof, and four known forks were left.

**How I knew that the kinds were the trouble.** A review (by a model) tried every mix of restored, lying and absent parties, for 54 sizes of up to 9 admins and 13 vouchers, on a model that shares no code with qmesh.

| rules | sizes that fork, of 54 |
|---|---|
| the eight proofs | 54 by the admins' word, 54 by dated votes, 30 by witnesses |
| the three below | 0 |
| the three, less the margin of witnesses | 30 |
| the three, less the roll call | 54 |
| the three, and dated votes | 54 |
| the three, and one admin who lies in answering | 45, which stays a limit |

## The rule

[The manual](../docs/design/sync.md#after-a-restore) states it. Three things prove a voucher, and no date is among them.

1. **Witnesses,** with a margin of f. Without it, four vouchers forked: one restored, one faulty and one behind. It costs one more witness at sizes such as 4 and 7, and none at 140.
2. **Admins** who answer a challenge from sound records. The old code took "nobody is left to ask" for "enough have answered".
3. **A whole roll call,** once the admins have said all that they can.

## Why the challenge travels

| option | why not |
|---|---|
| Every device in the old roster answers, and no admin | The first rule. All may be as old, and the last to answer was the stolen laptop |
| Any fresh quorum | The shared admin may have voted for the lost entry without seeing it saved, and then helps a rival to its place |
| A quorum signs at each restored voucher | Sound without clocks, but 140 gateways need about 70 rounds, and a page cannot sign there at all |
| Votes that are dated since the start | The second rule. Clocks [resumed from the backup](bugs/restored-voucher-with-a-resumed-clock-forks-the-log.md), then were [fast](bugs/sole-voucher-trusts-votes-from-before-its-restore.md). Each fix asked one more clock, and left the case in which all are wrong |
| Only a reseat | Sound, but takes 7 of 9 admins and two rounds for every move to a new disk |
| The tool asks every sealer for a nonce | Each removal would wait for 150 round trips, or for their timeouts |
| **The voucher gossips a nonce** | Chosen. It needs a new kind of message, and no format. The previous release refuses that kind and loses nothing else |

Four choices inside it:

- **One signature covers every nonce.** A hardware token would otherwise need 140 touches.
- **The answer names the head, and the challenge does not.** My first sketch put the voucher's head in the challenge. Each entry that it then fetched would have voided the answers, and an admin who was ahead could say nothing. Now the voucher holds such an answer until it has caught up, and `status` names that admin.
- **A challenge carries what is left of its lifetime.** A restored disk has no counter and no clock, so nothing orders one run's nonce after another's. With a fresh lifetime at each hop, new links would have kept a dead nonce alive for ever.
  That was not enough. No device can tell how long a message was on its way, so one with a few milliseconds left circled at full speed, in 1 storm of 3,000. Each hop now costs a second.
- **A saved entry is still required.** Agents answer by themselves. Without that entry a voucher would wake with no person's knowledge, and [serve whatever it had forgotten](bugs/helpdesks-removal-proves-a-restored-voucher.md).

These were measured on replicas in simulated time, with every voucher restored and five admins signing at one laptop:

| vouchers | challenges on one link, first 20 s | answers and endings | from the last vote to every lease |
|---|---|---|---|
| 1 | 0.5 kB | 0.7 kB | 1 ms |
| 7 | 3.3 kB | 2.7 kB | 2.3 s |
| 140 | 44 kB | 46 kB | 1.0 s |

Afterwards the whole mesh repeats one challenge, of about 160 bytes, in two seconds at most.

## When a recovery ends

A recovered key may have forgotten votes, so its word rules nothing out. That used to end by dates, and [a slow clock ended it too soon](bugs/slow-clock-ends-a-recovery.md).
Only a change with a nonce that the key drew afterwards is provably newer than every forgotten vote. So the mark ends when such a change is accepted.

The review proposed that `recover` make that proposal itself. I did not build that. An undecided change holds up every approved one behind it, so each first use of a hardware key would have stalled
scripts that approve by id. Instead every command of a marked key says what to do, and a page offers it as a card. A key that stays marked is safe, since it only costs a roll call.

`recover` also used to wait until the other admins had signed at the voucher. It now waits for nobody, since that wait had no end beside a convict. The cost was measured by a tester (a model), on 12 random restores of real daemons
in which a lost entry's holder was off. None forked. In 5 a recovered key signed a rival of its own lost vote, which froze the log until a pardon. So the runbook has such an admin go last.

In a reseat each marked voter counts as one more liar. At first a convict with a mark counted twice, which stopped a reseat among three admins that had been safe.
`--vouchers-destroyed` lifts that, and now needs its own roll call.

## What the simulator found

`TestRestores` had no liars and no restored records, so it could find none of these forks. With both, the old rule for the admins' word forked 1 storm of 600.
Random restores seldom hide every holder of an entry, so one act now does that on purpose. With one rule weakened at a time, 200 storms fork this often:

| rule taken out | forks |
|---|---|
| a vote alone proves nothing | 8 |
| an answer names its votes | 4 |
| a roll call is whole | 3 |
| a marked record is not sound | 2 |
| an answer counts only from its own head | 1 |
| the margin of witnesses, or the pin | 0. Scripted tests in `replica` fork without each |

It also found [a fork that the model could not](bugs/proven-voucher-seals-a-later-rival.md), because the model has one moment and no afterwards.
Of 4,000 fresh storms, one then failed, seed 101452. The storm itself was wrong: it restored every disk that held an entry, which no rule survives. It now checks for a holder at the moment of the restore.

## Wrong guesses

- A fresh quorum was thought to be enough, because "one of them would have refused". With five admins on real daemons, the shared admin's tool did not refuse: it had cast the first vote, and never seen the result.
- The scenario `one-gateway` signs only while its voucher is down, and three proofs by dates were added to let it pass. No rule can tell those votes from older ones. Its admins now also run a command once the voucher is back.
- I took the first stalls with liars for bugs. They were liars that ignore the roll call. The way on is to remove them, as `status` says.

## What no rule can give

Take two histories. In one, an entry is accepted after the backup and reaches a laptop, which is then removed. In the other, nothing happens after the backup.
If the vouchers and the signers' vote records are all restored, everything that can be asked is the same in both, byte for byte.
So a rule that lets the second mesh go on lets the first fork, though only from a device that no longer belongs.

The same holds for an admin's disk that goes back to a snapshot, or a FAT stick that is restored with its files' times. If the forgotten vote has not reached the device at hand, the tool sees just what it saw before that vote.
