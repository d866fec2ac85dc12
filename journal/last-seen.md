# Finding forgotten devices

## The problem

A laptop in a drawer is a member until somebody removes it, and nobody would notice its theft. The fleet's view knew only sites.
The list of unseen devices leads to removals, which cannot be undone, so a device that is in use must never be on it.

## Who knows

| option | idle cost | verdict |
|---|---|---|
| put each device in its gateway's pulse | every arrival and departure goes to 140 vouchers | not built |
| ask each device on demand | none | says nothing of one that is off, which is the question |
| **each gateway keeps a book, and is asked on demand** | one check-in and its answer a day for each device | chosen |

Watching alone would cost nothing, but no existing message carries a laptop's release, and no gateway hears the LAN of a network that has none. So the check-in stays.
Watching stays too, for phones and the fourth release.

## When a device counts as unseen

The obvious test is `now - last_seen > 60d`. It is wrong for a device that was enrolled yesterday, for every device of a gateway that was replaced or off, and after a gateway's clock has jumped.
So each row counts the seconds for which its gateway has run and looked since the sighting, and a sleep counts for two minutes at most. Another gateway's sighting can only shorten that.
If the device's own gateway does not answer, the verdict is unknown.

A roamer on the fourth release is seen only by its hubs, so it is [unknown while any voucher is silent](bugs/old-roamer-is-unseen-while-its-hubs-are-silent.md).

## Why a flag

A silent gateway makes the asking last 4 s, and scripts call plain `devices` in loops and compare its output between devices. So `devices` asks only with `--seen` or `--unseen`.

## Crashes

The book was at first saved every half hour, so a crash could make a device that had just come back look forgotten. These options were judged by argument.

| option | verdict |
|---|---|
| start every silence again after a crash | a clinic with a power cut each month would never list a device for 60 days |
| save at every look | 1,440 synced writes a day on a gateway's card |
| **the saved book says that each device which is around may be seen for another hour** | chosen. Only a device's arrival takes a save, and arrivals within half a second share one |

After a crash, those devices show as seen at a time "or later", and count as unseen only from the end of that hour or the restart. The others keep their silence. A restored book is doubted for every device.
A gateway acknowledges a check-in, and answers a voucher, only after the save. If the save fails it deletes the file, so a restart calls nothing unseen.
