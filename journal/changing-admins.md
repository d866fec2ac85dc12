# Changing admins without moving power

## The problem

Four faults, each shown on real daemons:

- One stray signature named a key in every later handover. After five replacements, five retired keys removed that device.
- An admin who signed 120,000 made-up keys made every change of admins too large for an entry, its own retirement included.
- A list of 125,000 keys completed an order that no message could carry.
- Replacing one admin of nine raised the quorum to six, so five signatures at a dark site barred a key there and nowhere else.

## Retired keys

An order carries no time. So a signature given in office looks just like one given afterwards, and something must be given up.

| option | an order completed just before the change | power left with retired keys |
|---|---|---|
| Outgoing admins sign on for the keys named: format 1 | stands | any of them, against those keys |
| No handover | is outdated, even in a connected mesh where the fifth signature merely races the change | none |
| The entry holds the retiring admins' signatures, which count only in a whole order | stands, if a voter had seen the retiree's signature | none that is new |

The last is kept. It makes retirement a kind of withdrawal, so it reuses that code. It loses one case that format 1 covered: the retiree signed at
a dark site and does not vote, and no voter saw that signature. That order stays in force at the site, and needs one more signature elsewhere.

The entry holds real signatures, not a list of names, because a dishonest proposer could otherwise name every pair.

A proposer names other admins' keys up to a budget. The first idea was to take the shortest orders first. One admin could then crowd the others out with
4,096 orders of one key, and they would refuse each other's entries for ever. So it takes the admins with the fewest keys first.

## Dates

That lost case was no corner. Five honest admins removed a phone at a cut-off clinic, one of them was replaced, and after the heal every other clinic went on serving the thief.

| option | |
|---|---|
| An order stands if its key was handed over and most of its signers still serve | Rejected on paper. The one admin whom both quorums share may vote for the replacement first and sign the removal later, and then nobody can name the key. `TestARemovalStandsWhoeverRetiresAfterwards` plays that |
| It stands if most of its signers still serve, handed over or not | Rejected on paper: a retired key would be a fifth vote on every later removal, for ever |
| The order's signature names a position | Rejected: every order would change its bytes, and old devices would obey none |
| A second signature, the date, says how far the log had come | Kept |

The retired key can lie about its date, so only those of the admins who still serve count. They must be most of the quorum, or one of them and a drawer of old keys could remove any device.
So at a quorum of two, an order that loses one signer still needs the handover.

A date is 151 bytes, and reuses the withdrawal's form and paths. It decides nothing until the admins change, so until then it goes no further than the signer's device and its sources, and a removal's path carries none.

Without dates, that test's phone is never cut off, and the simulator breaks `cut-off`. Counting dates from after the retirement breaks `still-meant`.
At first the simulator caught no missing date in 4,000 seeds, although it counted dozens of such orders. Its admins went on working, and carried the removal out of the dark site in their own records.
Some runs now end straight after the retirement.

A retired key had a second way in. Its late vote made a change look decided to the tools, which then signed it unasked. They now count only admins who serve.

## Replacing one of nine

Any five of the old admins must share one with any five of the new, or a change that the old ones saved could be lost. With ten keys in all, that takes six.

| option | |
|---|---|
| Keep five for removals, and six for entries | Lowering it again takes six admins, which is what the co-op cannot be sure of |
| Sign both entries in the first sitting | Rejected on paper: the second entry is safe only because its voters have seen the first accepted, and account for what they signed meanwhile |
| Any next entry seats the successor by itself | Rejected on paper: the confirmation of a reseat must change nothing, and every preview of a change would seat somebody |
| Two separate changes | Admins must find and approve the second, and the tool would merge the two into one entry |
| One change retires and names the successor, and a second, which needs no approval, seats it | Kept |

The second change holds no keys. If it named the successor, an old approval could still seat someone whom the admins have since called off.

## The switch to format 2

The format was first kept in the mandate. A device of the first release could then not have decoded the checkpoint that should tell it to upgrade.
Now it is in the roster's settings, and a piece of a checkpoint ends at the switch.

To learn who could follow, the tool asks for receipts for a key that stands for the format. That reuses the gathering through vouchers and
the signatures. A device of the first release has never heard of that key, and stays silent.
