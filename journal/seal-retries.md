# Retrying a seal without a leader

## The problem

V5 first read: "When sealing stalls, echo your lock's target again just above the highest slot you have
seen. Cap the jump." The model that checked it has no timers and no messages, so it shows that some sequence
of retries ends in a seal, not that real vouchers find one. Three things were missing. They were found by
reasoning while writing `internal/core/seal`, and each was then confirmed by taking its fix out and watching a
test fail.

**A retry can bury an entry.** The vouchers retry entry 5 in round (7, 1), above a rival at slot 7, and seal
it. Its child at slot 6 is saved and extends the head, but V1 forbids an echo below (7, 1), and V5 allowed
only the lock's target. The child waits until the admins happen to sign something else. The same follows
from a mere early timeout. A retry now echoes the best entry that V1's lock test and the freeze allow, and
the lock's target only if there is none. Safety rests on one echo for each round, upward, extending the
lock, and none of that changes. Test: `TestAnEntryBelowARetryIsStillSealed`.

**Vouchers need not meet.** A lock needs Q echoes of the same round. If each moves up on its own timer, those
that are ahead stay ahead, and a minority that is cut off climbs for as long as the cut lasts. A voucher now
starts a retry only once Q have reached its own round. Test: `TestAMinorityDoesNotClimb`.

**A cap does not stop a liar.** If "the highest slot you have seen" includes others' votes, one liar can name
a different round to each voucher, each within the cap. If it does not, a voucher that is a term behind
never catches up. A voucher now follows the (f+1)-th highest round that others report, which some honest one
has reached, and there is no cap. Tests: `TestLiarsCannotStartOrSteerARetry`,
`TestVouchersWhoseRoundsAreFarApartMeet`.

V6 had a gap of the same kind. A voucher that has sealed a lock no longer reports it, so one with an empty
disk could hear Q answers, learn of no lock, and echo a rival of an accepted entry. An answer now counts only
once the asker holds the head that it names. Test: `TestAnEmptyDiskCatchesUpBeforeItVotes`.

## How it is checked

`TestNoAttackForksOrStopsTheLog` lets admins save any tree, with f liars who sign everything, partitions,
loss, delays of seconds and crashes. It counts a seal as made as soon as the liars could complete it. Then it
heals the network, silences the liars, and wants a new entry accepted and an idle hour with no message.

| rule taken out | caught by |
|---|---|
| none, but f+1 liars | the random attack: a fork |
| V1's lock test | the random attack: a fork, at seed 14 with 2 vouchers |
| V3 | the random attack: a fork, at seed 8 with 4 vouchers |
| V3 looks only at the last echo | the random attack: a fork, at seed 9 with 7 vouchers |
| V6, its wait for the head, and each retry rule above | only the directed tests |

The last row was a surprise. The random attack passed with the wait for a quorum removed, and with the
following of f+1 removed, because its healing gives every voucher every entry and that aligns the rounds by
itself. The first test of lost disks also passed with no V6, because other vouchers' polls brought the lock
back unasked. It now withholds everything but answers.
