# Proof of cut-off without a storm

## The problem

9,800 devices should each sign that they barred a key, and the admin should see that live, without slowing
the order or costing every device traffic for each removal.

| option | why not |
|---|---|
| gossip every receipt | 9,800 × 100 bytes to every device, against a budget of 12 kB for a removal |
| send each to the admin's device | it is not known who will ask, and 9,800 paths open at once |
| sign only on demand | a laptop that barred the key and was then closed stays unheard |

These were weighed by arithmetic and not built. What was built joins the last to one push. A device leaves
its receipt with its site's voucher at least 500 ms after the order reached its disk, one message for a whole
burst. The rest happens only when somebody asks: the asker names the devices that it lacks, and the voucher
answers from its file and demands the others. Vouchers verify and store nothing on disk, since any receipt
can be signed again.

## What failed

The first schedule alternated two tries at a device's own voucher with two at a stand-in, at doubling
intervals. With one gateway dead and its first stand-in dead or lying, a test found two live devices still
unheard after 9 s, and the next stand-in was not due until about 20 s. Now each round is two canvasses 700 ms
apart, a silent voucher is bypassed from the second round, and the stand-in changes every round.

## When the unheard sites' leases end

"L after the removal" is wrong. Until a quorum of vouchers holds the order, a quorum without it may exist and
go on confirming each other. The bound is L after Q vouchers held it: even if f of those lie, every other
quorum includes an honest holder. Each voucher says how long it has had the order, so asking a day later
gives the same time, and no clocks need agree.

Two more cases would make that bound false. A device that was cut off before L was shortened keeps the old L,
so the longest L in the log is used. An order that a change of admins has outdated is never needed for a
lease, so no time is given for it.

## Devices that are off

A voucher sent at most 2,000 demands a second, and dropped the rest of a canvass. The asker lists the missing devices in the same order each time, so with 5,000 off,
the same 2,000 were asked for ever and most of eight online devices never. A shuffle would have made that a matter of luck, and asking linked devices first helps only those on the voucher's
own LAN. Demands now wait in one queue, at the same rate, so each device is asked within 2.5 s there and within 5 s at 9,800.

## Large removals

Every device offered 128 receipts after a large removal. That was most of what the hubs relayed, it proved only those 128 keys, and a theft just behind found no room.

| option | why not |
|---|---|
| offer only eight | a prototype cut the relayed bytes by about 70%, but a device that goes off leaves less proof |
| sign the hash of the list | whoever verifies one key needs the whole list, 160 kB for 5,000, and a device that joined later has none |
| a tree whose leaves hold each key's times | every device's tree differs, so each of a record's 9,800 receipts needs its own path of 416 bytes |
| **a tree of the keys alone** | built. All devices share a path, which a batch or a record gives once |

The losers were weighed by arithmetic. A list's receipt says that no packet came from any of its keys, so it names the keys that did send one, and those get receipts of their own.
Past 16 of them, as at a server, the device signs 128 single ones as before, the senders first. Its time of cut-off is the latest of the list's.
Signing a list of 100,000 keys takes a device about 0.15 s.

| keys removed | one device's offer, before | now | keys proved once it is off, before | now |
|---|---|---|---|---|
| 1 | 124 bytes | 124 | 1 | 1 |
| 300 | 15,492 | 160 | 128 | 300 |
| 5,000 | 15,492 | 160 | 128 | 5,000 |

`TestOneReceiptProvesEveryKeyOfALargeRemoval` counts those, without the transport's headers. Release 66a9f5b0 refuses a whole message for a receipt that it cannot read, so lists wait for format 6.
In every format the smallest removals are offered first. Before format 6 a theft can still miss its place if a device hears of it in the same message as a large removal. It is then signed on demand.
