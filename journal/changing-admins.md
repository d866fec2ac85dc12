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
