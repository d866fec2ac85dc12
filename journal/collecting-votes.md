# Collecting seals and confirmations among 140 vouchers

All to all won here, and later [gave way to a panel](panels.md), because between sites behind NAT every message crosses a hub.

## The problem

A seal takes two rounds of 74 signatures, and every voucher needs 74 answers about 20 times a day to stay
confirmed. Vouchers have standing links to only a handful of each other. Sending everything to everyone is
quadratic, and the usual cure is a collector that turns the votes into one certificate.

## What was built

At 56a1ef9, `go run ./experiments/collect` runs both in virtual time, with the real encodings: 140 vouchers, 100 ms
round trips, 2% of packets lost, a queue on each uplink, 40 seeds for each row. It counts no processor time.

- **All to all.** For seals it runs the product's `seal` package. For confirmations it is a model of
  `lease` as it first was, which asked everyone at once. cold-start.md says why it no longer always does.
- **Rotating collectors** (`experiments/collect/collectors.go`, a model that verifies nothing). Votes go to
  one or three collectors, which send the certificate to everyone, directly or down a tree of fan-out 6.
  A voucher that waits too long asks again and adds the next collectors.

"Faults" is 14 dead and 6 lying. A liar keeps silent, and in one run of ten the liars collect first. Times
are until the last honest voucher has its outcome: median / worst. Bytes are IP bytes both ways, with no
faults at 100 Mbit/s.

| seal | 100 Mbit/s | with faults | 1 Mbit/s | with faults | kB, mean | kB, busiest |
|---|---|---|---|---|---|---|
| all to all | 110 / 110 ms | 110 / 110 ms | 0.84 / 0.85 s | 0.85 / 0.86 s | 200 | 202 |
| 1 collector | 562 / 1,151 ms | 1.1 / 10.7 s | 9.4 / 12.6 s | 10.1 / 22.4 s | 24 | 1,664 |
| 3 collectors | 275 / 549 ms | 0.5 / 1.4 s | 5.5 / 7.6 s | 5.9 / 8.2 s | 65 | 1,613 |
| 1 collector, tree | 813 / 1,420 ms | 1.4 / 14.2 s | 4.7 / 6.6 s | 5.5 / 15.9 s | 27 | 469 |

| confirming every voucher | 100 Mbit/s | with faults | 1 Mbit/s | with faults | kB, mean | kB, busiest |
|---|---|---|---|---|---|---|
| all to all | 103 / 103 ms | 103 / 103 ms | 0.40 / 0.40 s | 0.37 / 0.37 s | 85 | 86 |
| 1 collector | 510 / 1,107 ms | 0.8 / 10.6 s | 4.8 / 6.3 s | 5.3 / 16.6 s | 14 | 961 |

Idle, neither way of sealing sends anything. Confirming costs a site 20 rounds a day: 1.7 MB all to all,
and 0.3 MB through a collector. `BenchmarkIdleTraffic` in `internal/core/lease`, which runs the real code, gives
1.8 MB a day for a voucher and 22 kB for a device, grants included and address look-ups not.

## Why all to all

The collector saves bytes on average and loses on everything else.

- A certificate is 74 Ed25519 signatures, 4.9 kB or five packets. At 2% loss one copy in ten is lost, so
  among 139 receivers some always wait for a retry. All to all needs any 74 of 140 single packets, and never
  does.
- The collector sends 1.5 MB for a seal. On a clinic's uplink that alone takes ten seconds.
- A silent collector costs a timeout, and six liars in a row cost six. All to all has no role to abuse.
- The saving is not needed: 1.8 MB against a site's budget of 50 MB a day, and 200 kB for each change.
- An answer that goes straight to the asker over an authenticated path needs no signature.

A threshold signature would make the certificate one packet and change this. It would also bring a
distributed key generation at each change of vouchers, and was not tried.

## What the comparison found

At 1 Mbit/s the first version of all to all used 748 kB for each voucher, not 200. It polled for missing
votes after 300 ms, while they were still queued on their senders' uplinks, and each poll drew an answer. The
first poll now waits 5 ms more for each voucher in the set. Confirmation still has a little of the same
fault when every voucher asks at one instant: 127 kB, not 85.

On 140 real daemons sharing one 32-core machine (`BenchmarkSeal` in `e2e`), the last voucher accepted a median
of 755 ms after the first had saved the entry, of which 257 ms went on bringing the entry to a quorum. The
gap to the model's 110 ms was not profiled.

The cost that remains is the square. At the limit of 2,000 vouchers a seal would be about 3 MB for each.
