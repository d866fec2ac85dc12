# Five signatures removed a device after the quorum rose to seven

- **Found by** an independent tester (a model) of the admins' commands.
- **How it showed.** One admin's false alarm waited while the quorum went from 5 to 7, and was then withdrawn. Later five other admins signed against that device, and it was barred everywhere.
  `admin add` did the same, and so did a seating that takes the quorum back up, as after replacing two of ten.
- **Cause.** A change of admins hands over every removal that waits, in case a dark site has completed it. Devices then counted by the outgoing quorum, whenever and wherever the signatures were given.
- **Fix.** Rule W4: a device follows another that has obeyed a smaller, former quorum, and makes none up itself. Messages, files and texts that leave a key open say so.
  Entries and handovers are unchanged, so this protects existing logs. Earlier releases say nothing, and hold no such quorum without obeying it, so they are followed and the mesh stays whole.
- **Cost.** About 90 bytes on each message with an incomplete order. Signatures that were given before a rise and first meet after it need the new quorum.
  A former quorum's order must arrive whole: one text for each signature no longer adds up to it at a site that knows of the rise.
- **A mistake on the way.** At first a sender did not state its own quorum. One that had missed the rise then seemed to say that it had not obeyed, and its file was not followed.
- **Tests.** `rise_test.go` in `internal/core/signer`, `former_test.go` in `internal/core/replica`, and `still-meant` in the simulator, which now holds the first device to bar a key to its own quorum.

## What no rule can give

Five signatures against a key are the same bytes whether they wait for seven at head office, or have been carried to a clinic that has missed the rise.
That clinic cannot know of the rise, and must obey its own log's quorum, or no thief could be cut off in the dark. Having obeyed, it must be followed, or clinics disagree.
So where five signatures exist, whoever can reach such a clinic, or pass for one, can have the device removed. Three ways remain:

| way | needs |
|---|---|
| five admins each name the removal at a site that has missed the rise | nothing else. Their tools date the signatures there, and all follow |
| a device says falsely that it has obeyed five | a handover of that key, or five dates from before the rise |
| a device or tool of an earlier release holds the five | the same |

An admin who knows of the rise could refuse to sign at such a site. Then seven who stand beside a thief could not cut it off either, since the site would obey the fifth.
Signatures of a new kind, which name their quorum, would end the last two ways. Nothing could count them at a site that is behind, and they need a new format.

## The attempt that was undone

In the tools only: from format 3 a rise handed over no undecided removal, voters refused one that did, and an admin who had signed such a removal voted for no rise.
An order that was completed out of sight has a signer among any quorum of voters, so the rise would wait for it, or the order would stand by its signers' dates.

An independent tester (a model) of that fix showed two ways in which an order that a dark clinic completed across a rise then stood only there, while the thief still reached head office.
In one, the fifth admin [signs at head office first](signature-carried-to-a-dark-site-keeps-its-later-date.md). In the other the clinic has missed the switch to format 3, and makes no dates.
Clinics that disagree about a thief are worse than a removal by a majority that is no longer the quorum, so the fix and its check went.

## Options that were rejected on paper

| option | |
|---|---|
| Hand nothing over, and rely on dates alone | A date can stay on its signer's computer for weeks, while the signature went by text. The stolen device would be served meanwhile |
| Hand over only what can be complete | With signers out of sight, any removal can be |
| Make the rise wait for every removal in sight | One absent or hostile admin could stop it for good, and the log too if the rise were saved |
| Count no signature that is dated after the rise | Earlier releases would obey and later ones would not |
| Hold the fifth signature back until seven agree | Two admins who each see three would make five. Holding all back takes a second round, while the thief is served |
