# A package that an auditor can read

## The problem

Every vote passed one list of checks, but those were methods of the same type as the planner, among 3,600 lines. Any of them could reach the key, and the
check for rule R2 called the planner's search for a better parent. So nobody could say where the trusted code ended.

## What was done

`internal/core/signer/safety` holds the key in a private field, the vote record, the owner's approvals, and the rules. The planner can read all of it but the key,
and can ask for two things: a vote on an entry, and the orders and withdrawals that the owner's decisions call for. A test fixes what the package may import, which is
neither the planner nor anything that does I/O. `TestNoReseatIsSavedBesideARival` moved with it, and plays the rules against liars with no planner at all.

R2 had asked whether some other motion could be proven without the owner's word that the vouchers are destroyed. That never made a confirmation safe. It only kept the word
from being used needlessly, so the planner asks it now. The rule itself is: proven against b liars, or against none if the owner says so.

| option | |
|---|---|
| Only A1, as in a consensus library's last-voted round | Tiny, and no use: it stops evidence against the admin, and lets a planner lose a saved change or sign what nobody approved |
| The rules as pure functions, and the key with the caller | The caller could sign without asking. Storing the vote before the signature leaves is itself a rule |
| Rules, consent and the record together (kept) | About 2,000 lines in files of one rule each. Reseats and their denials are 300 of them |

The split made the next change safer. Dropping the old A2 touched two functions here, and the planner was then rewritten freely, since its mistakes cost only signatures.
They did cost some: [the month's benchmark](approving-once.md) found four faults, and none of them let a wrong signature through.
