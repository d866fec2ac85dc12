# What the lease rules missed

The rules had been reviewed only on paper. These holes were found by reasoning while writing
`internal/core/lease`, except where it says otherwise. Each fix has a test, and for the first three that test was seen to fail
with the fix taken out.

## An aged grant reopened a lapsed device

The promise is that a lapsed device takes no packet from a key that was removed meanwhile. A clinic is cut
off, and an hour later a phone in it is removed. A laptop that has slept past its lease wakes there. The
gateway is honest and its age is one hour. With M−1 liars, or with M = 1 and none, the laptop gets 47 hours
of lease and opens its tunnel to the phone.

| option | verdict |
|---|---|
| leave it: the laptop is no staler than its neighbours | keeps the bound of L, and breaks the promise |
| accept only ages under 30 s | a smaller window, and needs confirmation on demand anyway |
| accept only age 0, meaning confirmed after the request arrived | chosen |

Age used to run to the signing, and now runs to the request's arrival. That is still safe, since the nonce
was made before it arrived. The check is the device's own: a liar can pass its nonce on as one that takes
any age.

The price is one round of confirmation at each voucher that a lapsed device asks: 42 kB at 140 vouchers,
shared by the requests that arrive together and limited to one round in 0.7 s on average. By arithmetic, a clinic whose
70 devices all lapse over a weekend and return one by one spends about 24 MB that morning, if the others do the same. And a device that
has lapsed cannot reopen inside a cut-off clinic, even one with M honest vouchers.

## A liar could shorten a lease

A device that stops asking once it has M grants is at the mercy of one that answers promptly with an age of
47 hours. A renewal now ends only on M grants whose age is at most L/20, and turns to other vouchers until
then. The aged grants still count for what they are worth.

## A high-water mark does not bound a stored lease

The rule was that a stored lease counts after a reboot if the clock is past a mark set at the last renewal.
A device is cut off for 40 hours, its clock is set back by 39, and it reboots. The clock is past the mark,
and the lease has 47 hours left. Raising the mark as time passes does not help with a clock that ran ahead
and was corrected.

The record now pairs the time left, from the clock that nobody can set, with the wall clock at that
instant. It is rewritten every L/20, on any step of the wall clock, and at the lapse. The wall clock is then
trusted only for the time that the machine was off.

A review then found a hole in that fix. If the wall clock showed less time since the record than the machine
had been up, the code took the uptime instead. But such a clock is provably wrong: one that restarts from a
fixed date gave back most of a lease after a week off. It now voids the lease.

## "Sync with whoever can be reached"

The peer that a waking laptop reaches first may be the stolen one, which will report no news. The wait after
a start or a wake therefore ends only on a renewal, or after 5 s.

The first view also had no way to say "not yet synced" apart from a lease of zero. A lapsed voucher keeps its
members' tunnels, so a gateway started from an old disk would have passed a removed key's packets at once.

The independent check found the same opening with one voucher, whose own grant is a whole renewal: from an
old disk it passed six of a removed key's packets in the 70 ms before a laptop brought the order. A sole
voucher now grants nothing for 2 s.

## A longer L came late

Found by a test. After the admins raised L, one gateway kept its 2-minute lease: the new grants vouched for
the same moment as the old ones, and only a later moment moved the end. The end is now compared instead.
In the other direction, applying a shorter L at once would lapse every device whose last renewal is older
than it, so the old lease stands until a sound new one replaces it.

## Nonces that need no memory

A nonce is the time since boot and a MAC of it. An answer then counts for what it is worth whenever it comes,
with no table of outstanding requests. Renewal by file fell out of that: the gateway exports the last nonce
of each device, a connected device asks for grants on their Merkle root as if it were its own nonce, and the
two Merkle paths join end to end.

The first version put a request in every export. Importing any old file then looked like useful work and hid
its refusal, so an export asks only once a renewal has failed.

## A gateway woke with a usual age

Found on real daemons, by a test that waited for a woken gateway's lease to be renewed in full, and never saw it. The gateway
had slept for an hour, which at L = 48 h is a usual age, so it granted its own nonce before it had heard from anyone.
With M = 1 that ended its settling, and its laptops', ahead of any removal that it had missed. A voucher now grants nothing after
a wake until it is confirmed again, or 5 s have passed.
