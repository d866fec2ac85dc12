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

## When every clock goes back

The median protects against a few wrong clocks. A regional power cut makes them all wrong in the same way, and [an expired locum came back](bugs/expired-member-returns-when-clocks-go-back.md).
A device cannot tell "the clocks were right and are now slow" from "they were fast and are now right", so every rule trades one fault for the other. Only the chosen rules were built. The others fell to the case beside them.

| option | fails when |
|---|---|
| store the latest date, and never go below it | one jump to 2099 ends every access that is ever given again |
| the same, reset by each new entry of the log | a device that was cut off catches up on entries from before the expiry, while the clocks are slow |
| raise a date that is too early to the log's | the locum's access ended after the last entry, during the power cut |
| refuse any date before the log's | a sole admin's clock is a minute fast, and a device that has just booted refuses every locum |
| **raise the date to the log's, and take none from clocks that are over a day behind it** | the clocks are slow, yet later than the last entry |
| **store the expiries that have passed** | no device was running when the access ended |

The last two cover each other, except for an access that ends during a power cut after which the clocks resume where they stopped. Nothing in the mesh knows that time.

The log's date is the earliest that the head's votes state, so it is ahead only if a whole quorum's clocks are. Only the head counts, so the next entry corrects it.
A tester showed the price with a sole admin whose clock was two days fast: a rebooted server refused a valid locum, and nothing said why. That looks just like vouchers that are two days slow, so the rule stays, and `status` now names both causes.

My first plan stored an expiry once the agreed date had passed it. But that date errs on the late side: a liar's stands if nobody else answers. The liar could then have ended every access for good.
An expiry is now stored only by the M-th latest grant, counted from its arrival, which is never ahead of an honest voucher. `TestALiarEndsNoAccessForGood` shows that.

A device with no date would have waited 72 minutes for its next renewal, refusing valid locums. It now renews after 6 s, then 12 s, and so on.
