# Letting a reseat finish

## The problem

A reseat is sealed by other vouchers than its rivals are, so only the admins keep the log from forking. The rule was: sign a reseat only if
it extends everything you voted for, except what A4's test shows was never saved, and afterwards sign only its descendants. The model
checked that this is safe. Nothing had checked that a reseat can finish. Often it could not.

## What stopped it, and the fixes

**No change was left to deny.** Three admins; the vouchers are dead; two admins race with A and B; an opener that carries both is saved.
Each of the two has a vote off the reseat's chain, A4's test is about dropped changes, and both changes are in the ancestry. A reseat needs
all three admins, so the log is stopped by an ordinary race. Now an opener can deny whole entries (`TestReseatAfterARace`). The same
denial frees an admin from a reseat that nobody else signed.

**Denials that the signers cannot give.** If four admins signed X, and two of the other five are gone, seven can sign a reseat but only
three can deny X. So the tool queues the reseat behind X where it can, and the command refuses to pass over such a change unless the
admin has rejected it.

**Rival reseats.** A reseat with five to six votes of nine is too strong to deny and too weak to save. If three others then vote at or above
its slot, its voters are bound for ever. Of ten stuck runs in 3,000 seeds of the simulator, most were of this kind. The options:

| option | |
|---|---|
| Deny a reseat with the 3 admins who keep it from 7, not with 5 | Rejected on paper: one liar could then save two reseats |
| Let each new voucher echo only one reseat | Rejected on paper: honest vouchers split between two that were both saved |
| Name the voucher set by its keys, not by the entry | Kept. Two reseats to one set are two slots to that set, which seals one, so an admin may move between them |

An admin who sees such a reseat also signs nothing that would block it.

## Three forks, and a circle

**Denials by the wrong admins.** Found by reading a stuck run, then confirmed with a script
(`reseat-denied-by-other-admins`). Admins a, b and c save both "add d" and a rival X. A reseat follows the first, so its judges are
a to d, and two denials save it. c and d give them truthfully, and a and b sign, since neither knows that X was saved. Nobody has lied.

| fix | result |
|---|---|
| Count denials only where the judges are the same | Not built: a reseat behind any change of admins could pass nothing |
| A voter waits until it has seen enough denials by X's own judges | Built. A denial comes only with a vote, so three admins who had each signed a different entry waited on each other. 12 of 2,907 reseat runs stuck, most of them so |
| The header asks for a margin of extra denials, one for each newcomer | Kept. With the simulated admins also dropping the weaker of two rival reseats, none of those 12 failed |

**A slot held twice.** A4 lets an opener drop an entry whose slot a saved one holds, and the reseat rule borrowed that test. One
double-signer saves both, though. For an ordinary opener the change then comes back later; for a reseat the log forked, with one bad admin
of nine. The simulator found it once it staged a reseat against living vouchers (`reseat-past-a-slot-held-twice`). The test is gone from the
reseat rules.

**A false denial.** Four honest admins and a bad one save X, and the bad one shows its vote only to the old vouchers, who seal it. The bad one
and the other four deny X, and two of X's voters make up the reseat's seven. This was first left as a stated limit, since seven denials would
let no entry with three votes be passed over. But the simulator reached it in 4 of 2,692 runs that had both a cheat and a reseat. Now an admin
signs no reseat past their own vote (`reseat-on-a-false-denial`), so all seven deny it, and it is safe against two liars. The weaker rule
remains behind a flag, because without it an ordinary race while the vouchers are dead could stop the log for good.

## What remains

- Reseats to different sets that are signed apart can still block each other for good. So can a reseat that must pass an entry which too few
  surviving admins can deny. I found no way out that one liar could not turn into a fork, and chose to stop.
- `--vouchers-destroyed` trusts every denial. It is needed when too many of the reseat's signers voted for the losers of a race.
