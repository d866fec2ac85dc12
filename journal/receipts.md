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
