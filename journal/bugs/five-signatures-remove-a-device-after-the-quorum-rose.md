# Five signatures removed a device after the quorum rose to seven

- **Found by** an independent tester (a model) of the admins' commands.
- **How it showed.** One admin's false alarm waited while the quorum went from 5 to 7, and was then withdrawn. Later five other admins signed against that device, and it was barred everywhere.
  `admin add` did the same, and so did a seating that takes the quorum back up, as after replacing two of ten.
- **Cause.** Every change of admins handed over every removal that waited. A handover keeps the outgoing quorum against its keys, whenever the signatures are given.
- **Fix.** In the tools only (`safety/rise.go`). A rise hands over no undecided removal, and voters refuse one that does. An admin who has signed such a removal votes for no rise.
  An order that was completed out of sight has a signer among any quorum of voters, so the rise waits for it. If that admin signs after voting, or withdraws, the order stands by its dates.
- **Cost.** Such an admin must see the removal completed, or reject it, before it can vote for a rise or for an entry that carries one. In the two cases that rest on dates, the order stands elsewhere only once
  all its serving signers' dates arrive; before, another admin's visible signature could have it handed over. An earlier release's tool that has signed such a removal and an upgraded one refuse each other's rise.
- **Tests.** `rise_test.go` in `internal/core/signer`. The simulator's `quorum` check took the least quorum that there had ever been. It now also asks when each signature was given, and some runs raise the quorum past a waiting signature.
  An admin who hands its signature to a device that is behind counts as signing there.

## Options that were rejected on paper

| option | |
|---|---|
| Hand nothing over, and rely on dates alone | A date can stay on its signer's computer for weeks, while the signature went by text. The stolen device would be served meanwhile |
| Hand over only what can be complete | With signers out of sight, any removal can be |
| Make the rise wait for every removal in sight | One absent or hostile admin could stop it for good, and the log too if the rise were saved |
| Close a handover later | Only a change of admins rewrites it |
| Sign so that only the new quorum counts | Any five of seven signatures that count together also count together |
| Hold the fifth signature back until seven agree | Two admins who each see three would make five. Holding all back takes a second round, while the thief is served |

## What is left

A handover that is in the log stays until the admins next change and no signature against the key waits. To judge it otherwise would split devices of different releases.
Earlier releases' tools still make such entries. So do this release's before format 3: there are no dates, so without the handover an order that races the rise would stand only where it was completed.
`TestARiseByAnEarlierReleaseStillLeavesTheLowerQuorumAgainstAKey` shows the first. To be rid of one, have the signers reject the removal, and then change the quorum and change it back.
