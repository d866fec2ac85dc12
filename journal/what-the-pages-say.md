# What the pages say

**Problem.** A model used both pages in Chromium beside real daemons, as a new user would, and found 19 faults. Most had one of two causes.

- The approval page had one banner for whatever came of the last tap. It named no change, and was cleared by guesses about which card had changed. So a green "You rejected it" stood under the next theft, "landed" and "thrown out" read the same, and the warning that a take-back came too late lasted a second.
- The console worked out its own sites, notes and filters in JavaScript. They had drifted from the commands': `network:clinic-1` gave 1,769 devices where `qmesh devices` gave 769.

## What came of an answer

| option | why it lost |
|---|---|
| name the change in the banner, and clear it on a new card | it still holds one answer, and a phone that is locked for an hour shows none |
| keep the answers at the desk | a new stored format, and a write for each "I have read this" on a machine whose disk may be full |
| look for the change in the last 64 entries, as before | after a week away it calls a change that landed "thrown out" |
| **the browser keeps each answer, and the desk says what came of it** | |

An answer carries the last position that is known not to hold its change. The desk reads on from there, 200 entries at a time, and hands back the new position. So no entry is read twice, and an idle page costs no read of the log. A desk that lacks some of those entries says that it cannot tell.

The note takes the place of its card. I first meant to list the notes at the top, but an admin who works down twenty cards would then see nothing happen, or be scrolled away.

Two of my first wordings were wrong, and the existing tests caught both.

- Beside a new request for the same device, the note still began "You approved it". That is the fault again, so there it now leaves out what the admin did.
- I blamed "another browser" for an approval that was taken back. Taking back one device's removal also takes back a list that holds it.

**Cost.** The notes are in one browser. An admin who answers in one and looks in another sees only the cards.

## One account of the facts

Package `words` now says each fact once, and the console gets those words beside the facts. A phrase that holds a time is sent in parts, since a console that is reached through SSH is often in another zone. Package `search` serves the flags and both boxes. It takes 0.25 s for three words among 100,000 devices, in one run on a busy machine (`BenchmarkFindAmong100000`).

`owner:` goes by the closest kind of match that any device has. So `owner:rene` finds René, unless there is a Rene too. The flags want the exact spelling, because a guess there cuts off somebody else. I first let `devices --owner` guess too, and a tester (a model) showed a leaver's script listing another person's devices for removal.

Four faults were in the facts, and so in `status` too.

| fault | missing rule | what I did not do |
|---|---|---|
| "last heard" was a dead gateway's, though its standby had spoken since | a site's last word is that of any of its devices | change `heard`, which the metrics give for each voucher |
| a voucher that was off for two minutes forgot a dark site | an old memory bounds no lease, but is still true of the past. It shows as "or later", and "or have ended" | take the word of fewer than M collectors. One liar could then say that a thief's lease had ended |
| two dead gateways of five were blamed on the viewer's internet | a voucher that hears most sites is not cut off | loosen the links' test for being lost, which allows for lying hubs and decides how hard a device searches |
| a removal turned red when a clinic went dark long after it | a site that was heard 30 s after a removal had time to get it | call it complete, which takes receipts. Or count every removal unasked, which costs a thin uplink a receipt from every device |

A voucher that is cut off still gives `dark` for the others in JSON and in the metrics, which programs rely on. It adds `unsure`, and people see "unknown".
