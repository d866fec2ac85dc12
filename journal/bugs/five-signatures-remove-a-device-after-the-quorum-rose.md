# Five signatures removed a device after the quorum rose to seven

- **Found by** an independent tester (a model) of the admins' commands.
- **How it showed.** One admin's false alarm waited while the quorum went from 5 to 7, and was then withdrawn. Later five other admins signed against that device, and it was barred everywhere.
  `admin add` did the same, and so did a seating that takes the quorum back up, as after replacing two of ten.
- **Cause.** Every change of admins handed over every removal that waited. A handover keeps the outgoing quorum against its keys, whenever the signatures are given.
- **Not fixed.** The attempt below was undone.
- **Test.** `e2e/known/five-signatures-remove-a-device-after-the-quorum-rose-to-seven.py`.

## The attempt that was undone

In the tools only: from format 3 a rise handed over no undecided removal, voters refused one that did, and an admin who had signed such a removal voted for no rise.
An order that was completed out of sight has a signer among any quorum of voters, so the rise would wait for it, or the order would stand by its signers' dates.

An independent tester (a model) of that fix showed two ways in which an order that a dark clinic completed across a rise then stood only there, while the thief still reached head office.
In one, the fifth admin signs at head office first, so its date is after the rise. In the other the clinic has missed the switch to format 3, and makes no dates.
The simulator had shown the first, in seeds that its new check was loosened to pass. Clinics that disagree about a thief are worse than a removal by a majority that is no longer the quorum, so the fix and its check went.

## Options that were rejected on paper

| option | |
|---|---|
| Hand nothing over, and rely on dates alone | A date can stay on its signer's computer for weeks, while the signature went by text. The stolen device would be served meanwhile |
| Hand over only what can be complete | With signers out of sight, any removal can be |
| Make the rise wait for every removal in sight | One absent or hostile admin could stop it for good, and the log too if the rise were saved |
| Close a handover later | Only a change of admins rewrites it |
| Sign so that only the new quorum counts | Any five of seven signatures that count together also count together |
| Hold the fifth signature back until seven agree | Two admins who each see three would make five. Holding all back takes a second round, while the thief is served |

## What would be needed

A handover that is in the log stays until the admins next change and no signature against the key waits. To judge it otherwise would split devices of different releases, so that takes a new format.
To be rid of one, have the signers reject the removal, and then change the quorum and change it back.
