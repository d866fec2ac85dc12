# What the tool claims

## The problem

The tool said "cut off" once its own desk held a quorum's signatures. With the uplink just dead, the desk still listed links for 15 s, so there
was no warning either. It also took a name to mean whoever had it now: an admin who read the message late removed the replacement.

## Waiting for proof

| option | for | against |
|---|---|---|
| always wait for receipts | the claim is proved | receipts are held back half a second so as not to race the order, and longer in a burst. Each command would also canvass every site |
| say nothing | free | the admin closes the lid on the only copy |
| wait at a terminal, and otherwise ask the neighbours for a sign of life | one round trip, or 1.5 s when they are dead | a live neighbour proves no cut-off, so the tool claims none |

The third was built. The tool verifies receipts itself, since it verifies everything else that a daemon tells it.

## Names

Refusing every name that was ever reused would make each later `edit` of a replacement need a key, although a removed device cannot be edited. So only the
commands for which both devices are possible refuse. A key beats a name that looks like it, because a device chooses its name and not the other's key.

Refusing a key's first signature in a second log would stop anyone who keeps a test organisation. It is a warning, unless that signature would complete a removal.

## The time of a vote

A field in the vote was the plain design. The first release refuses any file with a field that it lacks, so a device still on it would have
lost the orders in every export. The time is therefore a hash among the vote's denials, which that release can decode and which the vote already signs.
