# Whose clock ends an access?

## The problem

A locum's access should end on a date, with no admin awake and perhaps no uplink. Until then nothing in qmesh needed the date: leases count time since boot,
because clinics have machines that start in 1970. The locum's own clock was never the worry, since the other end's gate decides too. The worry is the archive whose clock is a year slow.

## Options

Only the first and the last were run: with the first, the locum in `TestALocumsAccessEndsWhateverTheClocksSay` still reaches the archive. The others were ruled out by the case beside them.

| option | fails when |
|---|---|
| each gate reads its wall clock | that clock is slow |
| the same, never going back | it was slow from the start. And one jump to 2099 shuts every locum out for good |
| vouchers refuse the locum a lease | a lease limits only its holder, who need not obey. It would also end up to 48 hours late |
| vouchers sign a removal when the time comes | the clinic is cut off. And vouchers could then change the membership |
| a duration, counted from when each device accepts the entry | a device hears of it late, or joins later |
| **grants carry the date, and the device counts on by time since boot** | see below |

A grant is signed after the device's nonce, so its date cannot be replayed as fresh. It costs ten bytes in each grant and answer, and no message.

## What M grants can promise

A device has M grants, of which M−1 may lie. So it can be sure of one bound only: the latest date is never behind, and the earliest never ahead. Both would take 2M−1 grants for each
renewal of each device. I chose never behind. A liar can then shut locums out early, which people notice and can mend by retiring it. Nobody notices an access that goes on.

That would let one gateway with a fast clock do the same by accident. But a voucher has Q answers, which is enough for a median, so an honest voucher gives the right date even if its own clock is wrong.

## Details that changed while I wrote it

- My first plan sent the date only while some member had an expiry. A new locum would then have been refused until each device's next renewal, over an hour later. Every grant in format 3 has it.
- Counting from the nonce is safe, but a grant that a paused voucher signs late, or that is carried on a stick, puts the date ahead by the delay. A grant really gives an interval, from the nonce to its arrival.
  A device whose date lies in it now keeps that date. A first grant has nothing to compare with: a sole voucher's wait at its start put a device 2 s ahead, until the next renewal.
- With one voucher there is nobody to outvote its clock, so a voucher ignores steps back. It holds to its first reading since the boot, and not to its highest: otherwise each passing jump forward would stick, and in time most of 140 would have one.
- An unknown date refuses. The alternative is the wall clock, in just the case where it has been lost.

`TestLiarsCannotSetTheDateBack` shows the edge: two liars with M = 3 move no device's date back by 5 ms, and three move one's by hours.
