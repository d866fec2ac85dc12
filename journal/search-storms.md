# Search storms

At 56a1ef9 a mesh with many sites and few reachable gateways could collapse as it started, and stay collapsed. This is the search for a small fix, which failed.
[Constant work](constant-work.md) ended it.

## The problem

`scenarios/co-op-rural.yaml` never starts on 20 machines. After 5 minutes most laptops have no lease, and each of the 28 reachable gateways
burns a core and holds 170 MB to 1 GB. The first release had 18 of the 20 machines leased in 59 to 98 s, with at most 220 MB.
Also, `qmesh-lab reach --size wide` misses its bound in 14 of 500 seeds, where searches flood a thin gateway.
Those seeds were not studied here, so that the two have one cause is still a guess.

`experiments/search-storms/storm.yaml` collapses on one machine of 8 cores: 140 sites of 4 devices, and 6 reachable gateways. It differs from the
large case in that the whole machine is saturated, and a reachable gateway gets only about a tenth of a core. The ten machines
used differ much in speed, and most variants ran once. So trust only "it started" against "it did not".

| code | all 420 laptops were leased within the lab's 116 s |
|---|---|
| the first release, 044c252 | 4 runs of 4. Whole runs, with 20 s of traffic, took 68, 69, 74 and 169 s, and the last lost probes |
| 1049880 | 0 of 4, with 45 to 151 left. Two were stopped a few seconds early |
| 1049880 with `MinTimeout`, `MaxTimeout` and `DownAfter` four times as long | 2 of 2, in 56 and 60 s. Once more with variants P and T, in about 105 s |

## Where it goes

The figures are from `variants.patch` in the same directory, which writes profiles and counters to `$ZPROF`.

- **Packets.** A reachable gateway takes in 700 to 2,000 a second, and 60 to 75% are for it to relay. A laptop sends 25 to 45 probes and 5 to 14
  lookups a second without end, although housekeeping is allowed one. It comes to hold 20 to 70 relayed routes. With the longer timers it sends 60 probes and 12 lookups in its first 20 s.
- **Why the budget does not hold.** Most of a laptop's probes seek vouchers behind NAT, for nothing pressing. By the code, a peer that is not yet down draws on the fast budget,
  an answer up to 15 s late refunds it, and `recheck` refills it, which happened 1 to 4 times in a minute. Lookups, more than leases, were the commonest first message to a peer.
- **Memory is TCP connections.** A late peer counts as down, and is dialled. One gateway's routes went from 67 direct and 37 by TCP to none and 473 in 40 s. It had 2,000 goroutines, and others up to 3,700.
  63 to 71% of the live heap was the lab's own `wan.newStream`, which makes a channel of 256 packets for each connection. So the lab overstates the memory.
- **Processor time has no hot spot.** Early on half is the socket's reader, and a sixth is sending. Once collapsed, 41% is serving TCP, and 14% is TLS handshakes.
- **TCP then keeps UDP out**, it seems. In one dump 259 readers of connections waited for the `Mux`'s lock, which the lab's one reader of UDP shares. The lab also queues TCP on an uplink without limit, while it drops UDP.

## What was tried

The letters are switches in `$ZV`, in `variants.patch` against 1049880. Runs were stopped after 100 s or more.

| variant | started |
|---|---|
| A, T: dial TCP less, or only when no UDP is heard | no. T about halved the memory |
| C: a late answer refunds nothing. D: no relays to an open peer. E: a relayed peer's timeout is at least its relay's. W: no warming | no, each alone or with T |
| P: checks are not pressing. F: connections take turns at the lock. B, with those and T: vouchers use the slow budget too | no |
| L: a lapsed laptop leaves it to its gateway for 30 s more | not cleanly. With P, T and F, once, on the fastest machine |
| S: spares never change. R: `recheck` once a minute. N: no refunds, with both | no, with 36 to 74 left |
| ask only reachable anchors for a voucher's newest record (`reachable-anchors.patch`) | 1 run of 4, on the fastest machine. On the others 4, 69 and 55 were left, against 54, 151 and 45 without it |

The last ends a real chain, and its test shows that: a search for a voucher asks its anchors, and one behind NAT needs a search of its own.
It may help, but those runs are too few and too noisy to say, so it was left out. The first guess, that laptops asking far vouchers for leases are the cause, did not hold either.

## The missing rule

**Slow is not dead.** Every timeout stops at 2 s, and 3 s of silence means down, whatever delay has been measured. Once a relay's queue is longer than that, everything behind it
is down at once, on every device. Each remedy for a dead peer then adds load to that same relay: more relays, lookups, other anchors, spare vouchers and TLS. Removing any one leaves the others.
Only the longer timers, which hold them all back together, started every time.

They cannot ship, since the bounds on a cut-off rest on those timers. The next thing to try keeps them for links, orders and tunnels, and stretches them for housekeeping alone, by the delay
that late answers show. An answer already carries its challenge's time. A limit on the searches that wait on one relay may do the same. Judge either on `storm.yaml`, on the wide seeds, and then at full size.

## A second reason for not starting

In `walled-start.yaml` two gateways that may only use port 443 never got a lease, on an idle machine, and the first release did the same. An invitation names
four vouchers, and nothing saw to it that one offered that port. Now the first does, in the daemon's invitations and in the lab's, and that scenario starts.
