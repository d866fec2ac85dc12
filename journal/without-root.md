# Reporting without root

**Problem.** The person who notices a theft is a nurse, and so is the person at a cut-off clinic who gets the order by text. Both commands needed the daemon's socket,
which only root and the service's user can reach. Giving a nurse `sudo` gives her the device's key.

| option | verdict |
|---|---|
| A group that may use the daemon's socket | Its members could also export the membership, open a sign-in page and make invitations. Someone would have to add each nurse on each laptop |
| A `sudoers` rule for the two commands | `import FILE` would open any file as root, and `--state` would let the caller choose where root writes |
| A spool directory that the daemon watches | It needs a directory from the package, and gives no answer. A nurse must hear "cut off", or that the line was mistyped |
| **The abstract socket that already told other users of a lapse** | Chosen, and the only one built. It needs no set-up |

Neither call gives the caller any authority. A report blocks nothing, and an order proves itself. So the socket asks nobody who they are. It now speaks the same HTTP as the
daemon's own, with three calls, which replaced its private protocol.

A line of text names its signers by two bytes, so reading it takes the list of admins. The command used to fetch the whole membership for that. For another user the daemon runs the same function
itself, one call at a time, and the membership stays on its side. Exports stay with the owner, because one may be a gigabyte.

An unknown name used to end in "see `qmesh devices`", which a nurse can't run. She gets the matching names of her own site instead, and no other's.

A hostile user of the machine can use up its five reports, or the socket's rate. I left that: the same user can already reach the mesh as that device, each of those reports
tells the admins which machine to look at, and the next computer still works.
