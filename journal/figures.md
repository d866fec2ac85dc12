# Past figures

[Performance](../docs/reference/performance.md) has the current figures. This file keeps the runs that they are compared with, and the runs that went wrong.

## What the new network layer cost

`qmesh-lab cutoff`, on an idle machine of 32 cores. The two commits ran in turn, three times each, and each under its own lab.

| | 044c252 | b478acd |
|---|---|---|
| 70 daemons: median | 3.7, 3.7, 3.7 ms | 4.2, 4.1, 3.9 ms |
| worst | 4.9, 4.3, 5.4 ms | 5.8, 5.6, 4.9 ms |
| 1,000 daemons: median | 37, 37, 36 ms | 46, 48, 48 ms |
| worst | 43, 44, 45 ms | 57, 113, 187 ms |
| median over the floor | 1.5, 1.6, 1.5 | 2.0, 2.0, 2.1 |
| the median device's memory (PSS) | 7.8, 7.6, 7.9 MiB | 8.8, 8.9, 8.4 MiB |
| the worst voucher's | 18.7, 16.1, 22.7 MiB | 24.6, 28.9, 17.7 MiB |
| processor time for both sizes, floors included | 1,106, 1,047, 1,088 s | 1,389, 1,432, 1,385 s |
| time that the processors waited for their host | 6, 7, 9 s | 19, 28, 22 s |

The floors were alike, so the host does not explain it. The cause was not traced. [The fan-out is slower](pure-routes.md#lanes), by too little to account for all of it,
and the lab's emulated network changed too. The new layer is [much better under faults](#the-last-device-at-3d17206), and this is part of its price.

## The whole co-op

On 20 machines of 8 cores, one run each. The first release is 044c252 under the lab of 3a65b99. Times count from the lab's start, and memory is the largest gateway's RSS in a few samples.

| | first release | 3a65b99 |
|---|---|---|
| `co-op`: a machine's daemons are all leased | after 22 to 38 s | 15 machines after 85 to 101 s, and one after 168 s. Four were at 85 to 94% when last sampled, with load averages over 1,100, and the run was stopped at 190 s |
| a gateway's memory meanwhile | 53 MiB | 410 MiB |
| cut-off, 20 removals | median 269 ms, worst 327 ms. Every verdict that it tests passed | none |
| `co-op-rural`: leased | 18 machines after 59 to 98 s; stopped at 220 s | no machine in 5 minutes |
| a gateway's memory meanwhile | 217 MiB | 1 GiB |

The first guess was that 490 daemons are too many for 8 cores. They are many, but the first release starts on the same machines. And on a machine that had started no laptop,
with a load average under 6, a reachable gateway used a whole core and over 300 MiB. [Search storms](search-storms.md) follows that up for the rural case, and finds that the lab overstates the memory.
`co-op` has no NAT and every gateway is reachable, so too few relays cannot be the whole cause. That run was not profiled, and it might have finished starting if left.

In both rural runs, two gateways that may only use port 443 never got a lease, so their machines started no laptops. That has [its own cause](search-storms.md#a-second-reason-for-not-starting), since fixed.

## The first release

This is the manual's page of figures as it stood for 044c252, with the targets of that time.
Runs are of commit 6bcc9aa, unless they name another.

`cutoff N` stands for `go run ./cmd/qmesh-lab cutoff --daemons N`, and a name such as `rural` for
`go run ./cmd/qmesh-lab run scenarios/rural.yaml`. All machines are AMD EPYC virtual machines.

| name | hardware |
|---|---|
| large | 32 cores, 128 GiB, idle otherwise, on a host with other tenants |
| fast | the same on another host, which is markedly faster. Lighter work ran beside the runs on it |
| cluster | 69 machines of 4 cores and one of 8, with about two sites on each. Between machines: MTU 1500, 100 ms round trips, 2% loss. Their speeds differ by up to a factor of two |

### Cut-off on one machine

Large, at a389074. Three runs of 20 removals, alternating with the [baseline](baseline.md). The floor is the time for as many
bare processes to receive one datagram and verify five signatures, in the same run. The target is a median within 2.5 times of it.

| command | median of each run | worst of each run | floor | over the floor | baseline over its floor |
|---|---|---|---|---|---|
| `cutoff 70` | 4.0, 3.9, 3.7 ms | 5.0, 4.7, 4.2 ms | 3.5, 3.6, 3.3 ms | 1.1, 1.1, 1.1 | 2.5, 2.0, 2.1 |
| `cutoff 1000` | 41, 39, 40 ms | 59, 57, 48 ms | 26, 25, 24 ms | 1.6, 1.5, 1.7 | 8.4, 7.2, 7.9 |

The first four signatures have usually spread by then, so a device verifies one where the floor verifies five. A busy host can break the target:
one run at b2937d1, in which the machine's processors waited 670 s for the host, had a median of **204 ms**, or 4.1 times its floor, and a worst of 579 ms.

### Cut-off across networks

| scenario | machine | median | worst | target for the worst |
|---|---|---|---|---|
| `co-op`: 9,800 daemons, 140 uneven sites, 25,000 entries, 20 removals; one run at 9751a75 | cluster | 129 ms | 166 ms | 500 ms |
| `co-op-faults`: the same with 14 gateways dead, two lying, constant crashes, 15 machines cut off for 35 s and three losing power; two runs, at 5a3e4b1 and e63052c | cluster | 134, 148 ms | 2.9, 2.1 s | 30 s |
| `rural`: satellite, NAT, full uplinks, a tenth of the gateways dead and two lying; three seeds of 20 removals | fast | 389, 406, 434 ms | 409, 582, 595 ms | 5 s |
| `burst-together`: 100 keys in one order, among 1,000 daemons; three runs at f958523 | fast | | 303, 411, 415 ms | 30 s |
| `burst`: 100 separate removals among 1,000; three runs at f958523 | fast | 168, 302, 183 ms | 1.0, 1.2, 0.9 s | 30 s |
| the same, which [keeps every processor busy](bursts.md); three runs at a389074 | large | 646, 475, 494 ms | 1.6, 1.5, 1.9 s | 30 s |
| `restarts`: 200 of 1,000 daemons restart at that moment; one removal in each of three runs at a389074 | large | | 336, 204, 171 ms | 30 s |

On the cluster, half the devices had barred a key 59 ms after the signature. Its clocks are aligned by heartbeats, which is exact only if the two
directions take equally long. [The lab](../docs/reference/lab.md#many-machines) says how to span machines.

Each `co-op-faults` run counts 17 of its 20 removals. Two were void, and one thief's machine was down; in the second run that removal took 2.5 s. The slow ones all ended on
a machine that was restarting 140 daemons, and every other took at most 165 ms. All three cluster runs had `cold_start: true`, and the 9,800 daemons were leased within 12 s of starting together.

![Share of 9,800 devices that had cut the key off, by time](../docs/plots/first-co-op.svg)

![The same on rural links, in the worst of the three runs](../docs/plots/first-rural.svg)

### Other tunnels

`all-pairs` opens all 499,500 tunnels of 1,000 members in 85 s, and keeps them live through 20 removals and WireGuard's rekey. `all-pairs-control` has no
removal. The counts run from 100 s to 330 s, in which each pair must rekey once: 499,500 handshakes, and about 1,351,000 probes.

| large, three runs of each in turn, at ca33ad1 | handshakes | probes lost | lost outside that time |
|---|---|---|---|
| 20 removals | 499,500; 499,500; 508,295 | 0; 0; 0 | 2; 0; **16,610** |
| no removal | 511,860; 499,500; 499,500 | 0; 0; 0 | **20,527**; 0; 0 |

So the removals cost [no handshake](extra-handshakes.md) and no packet. A daemon held about 58 MiB by the end.

Opening 5,900 tunnels a second is at the limit of the large machine, and the two bad runs are those with the busiest host. When openings fall behind, first packets expire after their 30 s, and the late
handshakes run into the count. A quarter of that work is X25519, and no other part stands out. [Pacing lookups](pacing-searches.md#lookups-fed-their-own-overload) keeps it from feeding on itself.

TCP through TUN with 100 rules, medians of nine rounds in one run (`go test ./e2e/bench -run '^$' -bench 'TUN$' -benchtime 9x`, fast, at 6dabbc0):

| | Gbit/s | range | CPU seconds for a GB | ping | qmesh over this |
|---|---|---|---|---|---|
| qmesh, MTU 1280 | 8.74 | 8.13 to 9.13 | 6.0 | 226 µs | |
| wireguard-go, MTU 1420 | 9.17 | 8.69 to 9.93 | 5.8 | 219 µs | 0.95; target 0.95 |
| wireguard-go, MTU 1280 | 8.97 | 8.53 to 9.16 | 6.1 | 219 µs | 0.97 |
| Debian's nebula, defaults | 1.10 | 1.07 to 1.15 | 19.4 | 169 µs | 8.0; target 2 |

That target is met with no margin: a busy machine has given 0.92.

### The other targets

| measure | scenario, machine | result | target |
|---|---|---|---|
| control bytes for each removal, mean over non-vouchers | `cutoff 70` and `cutoff 1000`, large; `co-op`, cluster | 4.3 to 4.6 KB; 8.3 KB | 12 KB |
| an add, accepted by 1,000 daemons | `adds`, large, three runs of 10 at a389074 | medians 368, 407 and 408 ms; worst 482, 466 and 462. One add took **509** at b2937d1 | 500 ms |
| the same by 9,800 | `co-op`, cluster, five adds | median 751 ms, worst 779 | |
| catch-up from 5,000 and from 50,000 entries behind | `catch-up`, fast, three seeds | 78 to 88 ms, and 77 to 83 ms; 20 entries verified | 500 ms, 50 entries |
| tunnels after the uplink returns from a lapse | `lapse` and `lease`, fast | medians 226 and 348 ms; worst 1.7 s | 5 s |
| memory (PSS) at 1,000 members | the `adds` runs, 10 s after the start | median 7.5 MiB, worst 10.0; the worst voucher 14.4, 14.1 and 14.1, and once **15.2** at b2937d1 | 15 MiB |
| memory at 9,800 | `co-op`, cluster | median 12.2 MiB, worst 15.9; the worst voucher 23.9, and **28.3** just after 20 removals | 25 MiB |
| idle traffic a day | `idle`, fast | 1.9 MB for a lone device, 7.9 MB for a site. More at sites that relay for others, and while gateways are dead | 10 and 50 MB |
| `status`, `log`, `invite`, `metrics`, `receipts` at 9,800 members | `go test ./internal/people/cli -run - -bench 'Commands\|Backlog' -benchtime 10x`, three runs at ca33ad1; fast, on a busy host | 10 to 26 ms | 100 ms |
| `export`, `devices`, `pending`, `add`, `remove`, `edit`, `phone add`, `approve --all` | the same | 36 to 96 ms | 100 ms |
| `add --csv` of 70; `approve` of 100 additions, and of 100 removals | the same | **100 to 124 ms; 126 to 134, and 147 to 185** | 100 ms |
| `export --history`, `log --csv`, `log --json` and `log verify` of 25,000 entries | the same | **128 to 165 ms, 240 to 277, 297 to 323, and 1.8 to 2.1 s** | 100 ms |

PSS shares the program's text among all the daemons on a machine, so a daemon that runs alone shows more.

#### Misses

- **Vouchers** pass the memory target after a burst of work: 3 s after its start, `cutoff 1000` finds one at 15.6 to 16.5 MiB. Once calm they [give it back](voucher-memory.md),
  and at 1,000 members end just under or over 15 MiB. Most of the rest is a link to each device at the site.
- **Commands over the whole history** take time in proportion to it, and [don't hold up an order](loading-the-membership.md). `export --history` writes and syncs 30 MB.
  `log --csv` and `--json` spend their time decoding. `log verify` checks 125,000 signatures, which is 3 s of processor time, and its replay is serial. [What was tried](long-commands.md).
- **Signing 70 or 100 changes at once** has no part that stands out: loading the membership, applying each change, signing, and the daemon's checks.
  The machine's own speed moves these figures by a third or more.
- **Idle traffic** at the sites that can be reached from outside only just meets the target when one site in ten can, and misses it with fewer.
  [Three quarters of it is links](idle-traffic.md), and most of a link is packet headers.
  It also misses it while a tenth of the gateways are dead, since their peers keep asking so that a partition heals within seconds.

### Growth, simulated

From `go test ./internal/proof/sim -run - -bench Growth -benchtime 10x` in that release, with sites of 70. One gateway and one device are the real core, and the
other vouchers are a script. Bytes are payloads. The cut-off is arithmetic: three checks of the order, 50 ms on the wire, and a copy for
each voucher through a 10 Mbit/s uplink, with no loss and no help.

| devices (vouchers) | 1,000 (14) | 10,000 (142) | 100,000 (1,428) |
|---|---|---|---|
| cut-off | 57 ms | 116 ms | 715 ms |
| a device receives | 3.5 KB | 7.8 KB | 52 KB |
| a voucher receives | 9 KB | 78 KB | 773 KB |

Cost is flat in members and linear in vouchers, because a seal holds a quorum's signatures. It passes 12 KB at about 270 vouchers, so a
larger organisation should make only some of its gateways vouchers.

## The second release, 56a1ef9

It had no figure at 9,800 daemons. These stood in the manual until [constant work](constant-work.md) replaced them.

The gateways start first, and then all the other devices at once.
Each row is one run on 20 machines of 8 cores, at 3a65b99, with 490 daemons on a machine.

| scenario | result | the first release, on the same machines |
|---|---|---|
| `co-op`: 140 uneven sites, 25,000 entries, no NAT | **stopped after 190 s**, with four saturated machines still lacking leases. A gateway reached 410 MiB (RSS) | all leased in 38 s, with 53 MiB, and the run passed |
| `co-op-rural`: the same with rural uplinks, and four sites in five out of reach | **failed**: 2,558 devices had a lease after 5 minutes. A gateway reached 1 GiB | 18 machines were leased in 98 s, and 217 MiB. [Two never were](#the-whole-co-op) |

So `co-op-faults` and `co-op-rural-faults` have no figure either. The largest run that finished is `co-op` with `devices: 20` in place of 70: 2,800 daemons at 140 sites, with the same log.
It is one run on 20 machines of 8 cores, at 3a65b99. Its round trips are under 2 ms, so it says nothing of the target of 200 ms, which is for 9,800 daemons with round trips of 100 ms.

| measure, at 2,800 daemons | result | target |
|---|---|---|
| all are leased | in 15 s | |
| cut-off, 20 removals | median 29 ms, worst 41 ms | |
| the longest that any device was connected without cutting a key off, counting those that started or joined later | 373 ms | |
| probes lost in other tunnels | 0 of 330,925 | none |
| control bytes that a non-voucher receives for a removal, mean | 8.4 KB | 12 KB |
| an add, accepted by all; five adds | median 387 ms, worst 406 | 500 ms at 1,000 |
| catch-up from 5,000 entries behind; five devices | 320 to 339 ms | 500 ms |
| memory (PSS) before the removals | median 9.5 MiB, worst 13.3 | 15 MiB at 1,000, and 25 at 9,800 |
| just after them | median 11.7 MiB, worst 14.9; the worst voucher 21.4 | |
| `status`, `log`, `why`, `devices`, `pending` | at most 63 ms | 100 ms at 9,800 |
| `add`, `remove`, `approve` | at most 90 ms | 300 ms at 9,800 |

![Share of 2,800 devices that had cut the key off, by time](second-co-op.svg)

At b478acd, 3 s after the start of `cutoff 1000`, the median device held 8.4 to 8.9 MiB (PSS), the worst 10.9 to 11.5, and the worst voucher 17.7 to 28.9.

### Its scenarios for the last device


Each is one run at 78a05a1, and then one of the first release, 044c252, under the same lab. They ran on 8 cores, up to three scenarios at a time.

| scenario | limit | first release | then |
|---|---|---|---|
| `gateway-faults` | 2 s when busy | 0.27 s | 0.17 s |
| `nat-rebinds` | 2 s when busy; 15 s | 0.31; 6.1 s | 0.42; 6.1 s |
| `udp-blocked` | the same | **7.0**; 7.0 s | 1.5; 6.7 s |
| `only-443-left` | the same | **8.3**; 10.7 s | 1.3; 9.4 s |
| `laptops-on-443` | 15 s | **not within 33 s** | 7.3 s |
| `laptop-loses-its-lan` | 2 s | **6.1 s** | 0.90 s |
| `neighbours-cut` | 2 s | 0.11 s, but **flows stop for 15 s** | 0.77 s, and flows for 9 s |
| `big-site-no-gateway` | 2 s | 0.22 s | 0.46 s |
| `tcp-one-town` | 20 s | **37 s** | 5.9 s |
| `one-of-140` | 20 s | **not within 35 s** | 5.9 s |
| `one-site-of-the-rest` | 30 s | 14.0 s | 10.6 s |
| `uplink-returns` | 2 s; flows 3 s; 500 KB | 1.6 s; 1.9 s; **2,363 KB** | 0.26 s; 0.93 s; **602 KB** |
| `return-after-lapse` | 2 s; flows 3 s | 1.5 s; **3.8 s** | 0.95 s; **4.9 s** |
| `rural-limit` | 0.6 s | 0.58 s, and flows stop for 1.3 s | 0.42 s, and flows for 7.1 s |
| `loss-20` | 2 s beyond the blackouts | 1.2 s, but **transfers stall** | 1.0 s, and no transfer stalls |
| `full-relay` | 20 ms | **1.9 s** | **0.16 s** |
| `idle-uplink` | 69 KB in 2 minutes | **89 KB** | 31 KB |
| `busy-uplink` | 139 KB in a minute | 10 KB | 8 KB |

`full-relay` fills all 8 cores with its own senders, so its figure is not the relay's alone. It and `loss-20` were run at dde71e1, on a machine that other work overloaded. `burst-limit` and `overload` have 1,000 daemons, and no figure here.

## The last device at 3d17206

Each is one run on a machine of 8 cores, mostly with round trips of 100 ms and 2% loss. The figure is the worst device's cut-off unless it says otherwise, and a miss is in bold.

| scenario | limit | result |
|---|---|---|
| `gateway-faults` | 2 s when busy | 0.15 s |
| `nat-rebinds` | 2 s when busy; 15 s | 0.27; 0.77 s |
| `udp-blocked` | the same | 0.83; 9.7 s |
| `only-443-left` | the same | 1.1; 9.7 s |
| `laptops-on-443` | 15 s | 7.0 s |
| `laptop-loses-its-lan` | 2 s | 0.36 s |
| `neighbours-cut` | 2 s | 0.11 s, and flows stop for 3.8 s |
| `big-site-no-gateway` | 2 s | 0.18 s |
| `tcp-one-town` | 20 s | 7.0 s |
| `one-of-140` | 20 s | 11.7 s |
| `one-site-of-the-rest` | 30 s | 9.8 s |
| `uplink-returns` | 2 s; flows 3 s; 500 KB | 0.43 s; 1.0 s; 119 KB |
| `return-after-lapse` | 2 s; flows 3 s | 0.14 s; 1.0 s |
| `rural-limit` | 0.6 s | 0.39 s |
| `loss-20` | 2 s beyond the blackouts | 1.0 s |
| `hubs-stall` | 2 s; 15 MB at a hub in the next 56 s | 0.20 s; 2.9 MB |
| `gateways-only` | | all 140 have a lease in 3.3 s |
| `thin-site-starts` | 250 KB | **279 KB** |
| `full-relay` | 20 ms | **86 ms** |
| `busy-uplink` | 139 KB in a minute | 32 KB |
| `thin-hubs` | 30 s | 15 s, at a later commit. **Its entries are not logged in time** |

## The third release against the fourth

This is `co-op-rural` on one machine of 32 cores, with 8 devices at each of the 140 sites,
250 flows of probes and 40 of requests. Each column is from three runs of 20 removals, in turn: their median, or their range.

| 1,120 daemons | f160537 | 6209665 |
|---|---|---|
| last lease after the start | 10.7 s | 11.5 s |
| median cut-off, where light needs 305 ms | 371 ms | 373 ms |
| worst cut-off | 376 to 523 ms | 382 to 615 ms |
| processor time of a run, with the lab's | 1,977 s | 2,172 s |
| control bytes to a device for each removal | 9,353 | 10,217 |
| median memory (PSS) | 7.2 MiB | 8.4 MiB |

## Around the third release

The cluster had 35 machines of 8 cores. The shared machine had 32 cores, and was overloaded by other work.

### Ten times the co-op

`ten-times` has 1,400 live gateways and 47 laptops. The other members of 98,000 are **simulated**: they are in the log and run nothing. The lab emulates 100 ms round trips, 2% loss and NATs.
This is one run on the cluster, at 8ea23a3. The deciding admin sits on a hub's LAN. The last row is `go test ./internal/core/replica ./internal/people/cli -run - -bench TenTimes`, on the shared machine.

| measure | result | limit | target |
|---|---|---|---|
| cut-off, 20 removals: median; worst | 123; **165 ms** | light is 50 ms, and two hops to a site behind NAT take 100 | 150 ms |
| control bytes that a non-voucher receives for a removal | 8.6 KB | 6.7 KB, the sealed entry | 12 KB |
| a join on the gateway's LAN, from the deciding signature to a lease; from its first piece of the log. Medians of four | **7.9 s; 6.5 s** | 1.1 s, to check 500 seals on one core | 3 s |
| `remove`; `approve`; `pending`, medians | **0.49; 0.44; 0.43 s** | about 0.2 s, to read 17 MB and index it | 0.3 s |
| memory (PSS): the median device; the worst voucher | 55; 80 MiB | | |
| a join with no network and no disk: both ends' time, and its bytes | 1.2 s, 17 MB | | |

[The journal](ten-times.md) has the designs that were compared.

### The records server

In `records-server`, a server with 4 cores has a live tunnel to each of 9,800 devices, and restarts at peak traffic. This is one run on the cluster, at 8ea23a3, in userspace mode.
It fails the scenario's limit on flows, and passes every promise.

| measure | result | limit | target |
|---|---|---|---|
| the server's peak RSS | 186 MiB | | 300 MiB |
| it hears every device again after the restart | **9.0 s** | about 2 s of one core, for the handshakes | 3 s |
| a removal while they all reconnect | 76 ms | | |

| measure | benchmark | figure | target |
|---|---|---|---|
| a server's peak RSS with 230 busy clients, through three bursts | `Hub$` in `e2e/bench` | 42, 44 and 44 MiB | 100, and level |
| those clients' next connection, once it has restarted | the same | 1.3 s at worst | |
| handshakes answered a second on one core | `Answering`, in the tunnel's package | 5,500 on one machine, and **3,800** on another | 5,000 |

### Other routes

One TCP stream by each kind of route, from `go test ./e2e/bench -run - -bench Paths -benchtime 3x` on 8 cores of the shared machine. The direct route in the same run is the limit of the
others, and the processor time is that of every daemon on the way. [The journal](slow-paths.md) says where it goes.
Each cell has two runs, begun at load averages of 145 and 260. The second is at 752c2c8.

| route | Gbit/s | times direct | CPU seconds a GB | target |
|---|---|---|---|---|
| direct | 4.1; 3.7 | | 4.8; 4.1 | |
| relayed | 3.0; 2.7 | 0.73; 0.73 | 8.2; 5.7 | 0.6 times direct |
| the TCP fallback | 3.4; **2.2** | 0.83; 0.60 | 8.3; 8.1 | 2.5 Gbit/s |
| relayed, with one leg on TCP | 1.8; 1.5 | 0.43; 0.39 | 13.6; 13.1 | |
| userspace mode at both ends | 2.1; **1.3** | 0.51; 0.35 | 10.0; 9.9 | 1.5 Gbit/s |

### Reports and approvals

All on the shared machine.

| measure | command | result | target |
|---|---|---|---|
| a report, from its command until the last of 202 devices would post it, with 100 ms round trips, 2% loss and two dead gateways | `go test ./e2e/desks -run - -bench 'Report$' -benchtime 20x`, one run | median 0.4 s, worst 1.6 s | 2 s |
| `report`; `receipts --report` with one receipt; verifying a 5.3 MB record with all 9,799 | `go test ./internal/people/cli -run - -bench Commands -benchtime 10x` and `go test ./internal/device/incident -bench Read`, three runs | 22 ms; 0.8 s; 1.3 s | |
| the phone page, from the link to the change: at 140 members; at 9,800; with 300 changes waiting | `go test ./e2e/desks -run - -bench Phone -benchtime 3x`, one run on a busy machine | 0.2 s; 0.4 s; 0.5 s | |
| from a tap at that moment until the page shows the signature | the same | 0.5 s; 0.9 s; 1.4 s | |

The phone page's signer is a download of 2.6 MB, which is then cached.

No admin should have to sign twice for 99 changes in 100. In [a simulated month](approving-once.md#a-month-of-changes) none does, unless
some proposals are mistakes. With those, the target is **missed** if admins are slow, or all approve only the change that they were asked about.

### Catch-up

Catch-up from 5,000 or 50,000 entries behind takes 73 to 119 ms, against a target of 500 (`catch-up`, one run on 8 cores at 3d17206).

## Cut-off on one machine at c4a9eb96

On an idle machine of 32 cores: three runs of `cutoff 1000`, each with 20 removals in one flat network, in turn with the fourth release.
The floor is the time for as many bare processes to receive one datagram and verify five signatures, in the same run. Daemons have the service's [timer slack](inside-one-device.md), and the floor does not.

| | c4a9eb96 | the fourth release | target |
|---|---|---|---|
| median of each run | 33, 31, 33 ms | 32, 38, 30 ms | |
| worst of each run | 120, 49, 45 ms | 71, 180, 53 ms | |
| the floor's median | 23, 24, 24 ms | 24, 24, 24 ms | |
| median over the floor | **1.44, 1.28, 1.36** | 1.33, 1.54, 1.23 | 1.0 |
| processor time of the whole run | 852, 823, 862 s | 1,207, 1,291, 1,130 s | |
| what a non-voucher receives for a removal | 8.1, 8.2, 8.0 KB | 7.1, 6.9, 6.8 KB | 12 KB |

The machine's host was busy during that commit's first run, and the fourth release's first two. One run on the shared machine had a median of 67 ms and a worst of 491.
Beside abd128a, [the baseline](baseline.md) had medians of 195 to 214 ms.

One run of `cutoff 70 --removals 10` had a median of 3.3 ms, as did its floor, and a worst of 4.1.

`cutoff` also times each order inside the daemons, which meet it with cold caches. These are medians from the runs above, and the limits are for warm caches.
[The journal](inside-one-device.md) says where the rest goes.

| measure | result | limit | target |
|---|---|---|---|
| from reading the datagram to the closed gate | **180 to 185 µs** | 55 µs, for one signature | 100 µs |
| from then until the reader is free, with the copies that it passes on | 38 to 40 µs | | 40 µs |
| the same at a gateway that tells 69 devices, in `cutoff 70` | **1.8 ms** | 0.26 ms | 0.4 ms |
| processor time in the next second, at 0488f4d9. The daemons contend for one disk | **12 ms** | five syncs | 4 ms |
| delay added at a device that is importing, or being sent costly messages: the median; the worst of 20 | none; 1.9 ms | | 10 ms |

The delay is from one run of `go test ./internal/device/daemon -run - -bench Siege -benchtime 20x`, in one process.

## A removal's cost at a4cb3365

A commit to disk then took fewer syncs. One run of `RemovalCost -benchtime 5x` on an idle machine gave 8.2 ms and 45 KB with 35 members, and 8.7 ms and 60 KB with 9,800 or 100,000. Each took 5 syncs.

## The whole co-op at 8ea23a3

These are 9,800 daemons at 140 uneven sites, with a log of 25,000 entries, on the cluster at 8ea23a3. Each run has 20 removals, at peak traffic.
**Light** is the least one-way delay from the signer to the farthest site.

`co-op-wan` has 100 ms round trips and 2% loss. It ran three times, in turn with the first release on the same machines.

| | 8ea23a3 | the first release | limit | target |
|---|---|---|---|---|
| cut-off: the median of each run | **111, 107, 98 ms** | 141, 159, 150 ms | light, 50 ms | 80 ms |
| the worst of each run | **245**, 130, **389 ms** | 191, 221, 219 ms | | 130 ms |
| one device of every site has the order: the median | 79, 74, 71 ms | | 50 ms | |
| control bytes that a non-voucher receives for a removal | 8.5, 8.4, 8.4 KB | 8.3 KB | | 12 KB |
| probes lost in other tunnels, of 225,700 | none | none | | none |

What follows the third row is mostly the lab's: 35 daemons share each core, and all wake at once. [The journal](crossing-the-wide-area.md) has the split.

`co-op-rural` has satellite, mobile and DSL uplinks, and 28 hubs. Light is 305 ms, because of the satellites. `co-op-rural-faults` adds dead and lying gateways, partitions, new addresses and crashes.
Each row is one run. The variants change `lease`, or leave only six towns reachable.

| | from the first daemon to the last lease | cut-off: median | worst | the largest voucher (PSS) |
|---|---|---|---|---|
| `co-op-rural` | 16.6 s | **387 ms** | 509 ms | 47 MiB |
| with a lease of 2 minutes | 16.4 s | **383 ms** | 543 ms | 43 MiB |
| with six hubs | 14.1 s | 355 ms | 420 ms | **78 MiB** |
| `co-op-rural-faults` | 16.1 s | 368 ms | **3.4 s** | |
| with a lease of 2 minutes | 16.8 s | 382 ms | **1.1 s** | |
| with six hubs | 11.8 s | 363 ms | **2.5 s** | |
| target | 20 s | 366 ms, which is 1.2 times light | 610 ms; 1 s under faults | 60 MiB |

Starting the processes takes 9 to 15 s of a start. The median device holds 12 to 15 MiB, against a target of 25. A satellite site behind NAT hears through a hub, which adds 20 or 40 ms to light, and its jitter adds up to 20.
A second run of `co-op-rural-faults`, at e0c1332, gave 16.1 s, 367 ms and 3.9 s. In the first two runs with faults, the worst removal was signed a tenth of a second after a partition began, so a site first had to find that its hubs were gone.

## The data path at 2f7ee516

These are three runs of five rounds, on an idle machine of 32 cores.

| measure | cores at each end | qmesh | times wireguard-go | CPU seconds a GB, for both ends |
|---|---|---|---|---|
| one stream, Gbit/s | 1 | 3.7, 3.8, 5.1 | 2.1, 1.8, 2.0 | 4.3, 3.9, 3.1 |
| one stream | 4 | 7.5, 7.3, 6.9 | 1.5, 1.5, 1.4 | 4.9, 5.2, 5.8 |
| four streams | 4 | 8.1, 8.1, 10.6 | 2.0, 1.6, 1.7 | 5.4, 4.8, 4.2 |
| four streams, with real segmentation | 4 | 4.3, 5.0, 4.6 | 1.5, 1.5, 1.4 | 8.8, 7.7, 8.1 |
| one stream, with no GRO | 1 | 1.5, 1.0, 1.3 | 1.3, 1.4, 1.5 | 10, 15, 12 |
| three flows of 64-byte packets, thousands a second | 1 | 325, 386, 453 | 6.1, 6.5, 5.4 | |

## The performance page at 4430c399

The page was then cut to the figures that have a current target. This is all that it said before, so "now" means the commit that each part names, and the targets are those of that time.

### How qmesh is measured

The main measure is the *cut-off time*. It starts when an admin hands the deciding signature to one daemon.
It ends when the last connected device stops accepting the stolen key, which keeps sending.
*Light* is the least one-way delay from that admin to the farthest device, so no design can beat it.

Most figures come from [the lab](../docs/reference/lab.md), which runs real daemons and checks their answers. Every run passed those checks, unless the text says otherwise.

| this page says | the command is |
|---|---|
| `cutoff 1000` | `go run ./cmd/qmesh-lab cutoff --daemons 1000` |
| a scenario, such as `burst` | `go run ./cmd/qmesh-lab run scenarios/burst.yaml` |
| a benchmark, such as `Paths -benchtime 3x` | `go test ./e2e/bench -run - -timeout 1h -bench Paths -benchtime 3x` |

All the machines are AMD EPYC virtual machines.

| name | hardware |
|---|---|
| the large machine | 32 cores and 128 GiB. It runs nothing else, but its host has other tenants |
| the shared machine | 32 cores, overloaded by other work, so its times are rough |
| the cluster | [many machines](../docs/reference/lab.md#many-machines) of 8 cores and 32 GiB. Their speeds differ by up to a factor of two |

### The whole co-op

These runs have 9,800 daemons at 140 uneven sites, on 35 machines of the cluster. Each has a log of 25,000 entries, and 20 removals at peak traffic.

`co-op-wan` has round trips of 100 ms and 2% loss, so light is 50 ms. It ran three times in turn with the last release, once at 440ceb3e and twice at 7aeffcee.

| | now | 58bc3ff | target |
|---|---|---|---|
| half the devices have cut the thief off | **85, 80, 82 ms** | 77, 76, 68 ms | 60 ms |
| the median cut-off | **213, 134, 193 ms** | 199, 377, 306 ms | 80 ms |
| the worst cut-off | **329, 383, 387 ms** | 442, 563, 519 ms | 130 ms |
| control bytes that a laptop receives for a removal | 9.8 KB | 9.4 KB | 12 KB |
| probes lost in other tunnels, of 225,700 | none | none | none |

35 daemons share each core and all wake at once, so the slowest machine sets the last device's time. One more run, on other machines at 3e2a23cc, had a median of **497 ms** and a worst of **982 ms**.

![Share of 9,800 devices that had cut the key off, by time](../docs/plots/co-op.svg)

`co-op-rural` has satellite, mobile and DSL uplinks, so light is 305 ms. `co-op-rural-faults` adds dead and lying gateways, partitions, new addresses and crashes. Each row is one run.

| | from the first daemon to the last lease | median cut-off | worst cut-off |
|---|---|---|---|
| `co-op-rural`, at df5d27aa | 14.4 s | **390 ms** | 524 ms |
| `co-op-rural-faults`, at 3e2a23cc | **20.2 s** | 414 ms | **3.2 s** |
| target | 20 s | 366 ms in calm | 610 ms, or 1 s under faults |

### A health system

These runs have a log of 100,000 members and 20,000 past removals. One site has 3,000 devices, and a fifth of the daemons roam alone.
Most removals come in calm, and about a third while hubs, gateways and a server fail. Each column is one run of live daemons, with 46 to 61 of them on each shared core.

| | `health-system-6000` | `health-system-30000` | `health-system-short` | target |
|---|---|---|---|---|
| daemons; machines; commit | 6,027; 20; 518ad1ca | 30,003; 96; c91551b6 | 100,001; 240; 6c0b2511 | |
| the lab's checks | all pass | all pass | **9 late cut-offs and 330 outages.** Three machines gave no record | all pass |
| from the last daemon's start to the last lease | 4.0 s | **27 s** | 4.5 s | 10 s |
| 99.9% of the devices, in the median removal | 0.52 s | 1.1 s | 1.2 s | |
| the median cut-off, where light is 325 ms | 0.59 s | **3.5 s** | **4.1 s** | 0.8 s |
| the worst cut-off | 2.9 s | **11.7 s** | **over 30 s,** and 4.8 s in calm | 3 s |
| the longest silence of a flow | **4.3 s** | **13 s** | **35 s** | 3 s |
| the median device's memory (PSS) | **27 MiB** | **28 MiB** | **28 MiB** | 25 MiB |

The last devices were on machines that were full, or whose hosts took their cores. On the other machines of the largest run, the worst cut-off was 1.2 s in calm and 3.2 s under faults.
[The journal](where-the-time-goes.md) shows where the time went.

[The swarm](../docs/reference/lab.md#the-swarm) has started all of `health-system` and played one removal, but none of its faults. Those were played with [five devices at each site](../experiments/swarm/hubs-of-100000.yaml), which keeps the hubs' load.
Each figure is from one run on a busy machine. [The journal](starting-100000.md) says what each run had.

| | measured | target |
|---|---|---|
| from the last start to the last lease, among 100,000 | 4.8 s | 10 s |
| the cut-off in calm, among 100,000 | 0.52 s | 0.8 s |
| the cut-off as three wide hubs die | 0.72 s | 1 s |
| a removal of 300, and a theft a second later, in `health-system-leavers` at 9e7cdad8 | 0.76 s; 0.86 s | 1 s for the theft |
| a hub with [about 2,000 callers](../experiments/swarm/two-thousand-callers.yaml): its memory; its processor in calm | 172 MiB; 0.08 to 0.10 of a core | 200 MiB; 0.1 |
| the memory of the widest hub, with about 6,500 callers; after it was frozen | **440 MiB; 660 MiB** | 200 MiB |
| a hub's copies of one order, in `health-system-tenth` | 708, with about 630 callers | 1.2 for each caller |

### Cut-off on one machine

`cutoff 1000` removes 20 devices from one flat network. It also measures a *floor*: the time that 1,000 bare processes take to receive one datagram and verify five signatures.
The daemons have the service's [timer slack](inside-one-device.md), and the floor does not.
These runs are from a machine with 32 cores at b149a39a, in turn with the last release, 724c1cf4.

| | now | 724c1cf4 | target |
|---|---|---|---|
| worst cut-off | 62, 60, 49 ms | 146, 157, 50 ms | |
| processor time of the whole run | 1,015, 1,015, 1,073 s | 1,009, 959, 911 s | |
| the median device's memory (PSS) | 8.3, 8.3, 8.4 MiB | 7.8, 7.6, 7.6 MiB | 15 MiB |
| bytes that a laptop receives for a removal | 8.1, 8.1, 8.1 KB | 8.6, 8.1, 8.1 KB | 12 KB |
| inside one device, from reading the order to refusing the key | **184, 185, 186 µs** | 187, 187, 183 µs | 100 µs |

The median cut-off was last recorded at ef9e9566: 36, 31 and 35 ms. That is **1.48, 1.32 and 1.29** times the floor, against a target of 1.0.

### What a laptop spends

`RemovalCost -benchtime 3x` measures what one removal costs a laptop at a clinic, beyond its idle work. It runs 35 daemons, and the other members are only in the log.
Seven vouchers seal the removal, and a full-size seal would add about 2 ms and 10 KB. A laptop that roams alone spends more.
Everything in this section is from the large machine at dc79fdf9. The three sizes ran side by side, and the host was busy during the first two runs.

| members | processor time | bytes written, apart from snapshots | syncs |
|---|---|---|---|
| 35 | **9.0, 20, 9.0 ms** | **37 KB** | **9** |
| 9,800 | **8.9, 22, 8.7 ms** | **44 KB** | **9** |
| 100,000 | **16, 11, 10 ms** | **44 KB** | **9** |
| target | 8 ms | 32 KB | [3](append-only.md#why-nine-syncs-and-not-three) |

Wake-ups are the voluntary context switches of a daemon's threads, read from `/proc` over 20 s in an idle lab of 14 devices. Each figure is the median of ten laptops.
In `catch-up`, six devices return 5,000 or 50,000 entries behind. One of its runs has no figure, because the measuring script reached its own time limit.

| | now | 58bc3ff | target |
|---|---|---|---|
| an idle laptop's wake-ups a second | **10, 11, 10** | 18, 18, 19 | 5 |
| the slowest catch-up | 293, 181 ms | 135, 322, 106 ms | 500 ms |

### Idle traffic

These figures are simulated, for 140 sites and 14 hubs. Each is from one run of `qmesh-lab reach traffic`. [The journal](idle-traffic.md#with-hubs-and-borders) has more cases.

| MB a day | mean | busiest | target |
|---|---|---|---|
| a hub | **152** | 179 | 500 at the busiest, and 100 at a hub with no other duty |
| a site behind NAT | 13 | 16 | 50 |
| a lone laptop | 8.6 | 9.0 | 10 |

A site without UDP uses **64** MB. A laptop uses **10.7** MB when a tenth of the gateways are dead. With real daemons, the site in `reach/idle-uplink` used **56** MB.
Health reports add 6.4 MB at a site, up to 117 at a hub and 184 at a collector. By arithmetic, a hub with 2,000 roaming laptops uses **3.8 GB**.

### Many removals and many tunnels

These scenarios ran on the large machine.

| scenario | commit | result | target |
|---|---|---|---|
| `burst`: 100 separate removals in 5 s, when each took 5 syncs and not 9 | a4cb3365 | All finish. The median cut-off is 210 ms, and the worst **941 ms**. With 9 syncs, one run of three finished **only 86** | all, each in 500 ms |
| `mass-removal`, ended at 63 s: 5,000 devices in one removal | a0de3943 | 0.74 s | 10 s |
| a theft just behind that removal | a0de3943 | 0.38 s | 1 s |
| `all-pairs`: the worst cut-off among 499,500 live tunnels | e631e719, b654f8b2 | 0.70, 0.45 s | 1 s |
| probes lost in those tunnels, of 2 million | the same | none | none |

On five cores of the shared machine, the mass removal took 2.4 and 2.5 s, and the theft **2.5 and 2.1 s**.

### Overload and failure

Everything in this section ran on the shared machine.

`Overload -benchtime 1x` gives a server a tenth of a core, and offers it 100,000 small packets a second. That is about ten times what it can carry.
Meanwhile a nurse's laptop sends it 50 packets a second, and five thieves are removed. This is one run, from just before f824fd92.

| who floods the server | worst cut-off | the longest delay of a packet | the nurse's packets that arrive |
|---|---|---|---|
| five members | 61 ms | 0.73 s | 94% |
| the server's own programs | 93 ms | 0.30 s | 99.9% |
| a thief | 23 ms | 0.76 s | 99% |
| a stranger | 21 ms | 0.70 s | 95% |
| a stranger, from 500 ports | 21 ms | 0.53 s | 93% |
| target | 100 ms | 1 s | |

The next scenarios ran once each at the same time, and light is 30 ms. [The journal](crowds.md) explains the misses.

| scenario | cores | worst cut-off | probes that arrive | target |
|---|---|---|---|---|
| `reach/starved-gateway`: 120 laptops, and a gateway on 4% of a core | 3 | **0.59 s** | 13,233 of 13,234 | 0.5 s and 95% |
| `reach/starved-gateway-1000` | 6 | **3.7 s** | 40% | 0.5 s |
| `reach/flooded-server` | 5 | **139 ms** | 10% | 130 ms |
| `reach/crowded-gateway`: 161 daemons | 1 | **2.5 s** | 21% | 2 s |

With a real TUN device, a starved gateway cut the thief off within 0.25 s. It delivered 99% of the packets in one run and **89%** in another.

An order for 50 devices took [1.0, 1.3 and 1.3 s](removals-first.md#large-orders) through an uplink that was offered four times its rate. The target is 3 s.

When a route fails, a flow is silent until its devices find another. Each figure here is one run.

| scenario | longest silence | target |
|---|---|---|
| `reach/relay-dies` | 1.9 s | 3 s |
| `reach/new-address-and-443` | 2.2 s | 3 s |
| `reach/hubs-die-at-peak`, where the cut-off took 0.5 s | 1.9 s | 2 s, or 3 s by satellite |
| `reach/dispatch-stall` | 1.0 s | 3 s |
| `reach/dispatch-600`: new addresses; a restart; a cut path. The restart is the worst of three runs on a quiet machine | 1.0; **3.6**; 1.0 s | 3 s |

When the best hubs of [140 simulated sites](spare-ways.md#when-the-best-hubs-die-at-peak) died, the longest gap between two replies, which come each half second, was **2.6 s**, or 2.2 s by satellite. Five flows of 650 passed 2 s.

`go test ./e2e/servers -bench . -clients 10000 -server.cores 0-7` has each client send one server two packets a second, over 60 ms and 1% loss. The server has the daemon's port, routes, sessions and gate, but no log, links or TUN device. The figures for 10,000 are three runs each on a quiet EPYC machine, except that for calm. The others are single runs on a very busy machine. [The least that a restart could take](restarting-a-server.md#the-limit) is about 2.5 s.

| clients | cores in calm | longest silence after a stall of 1 s | after all change address | after a restart |
|---|---|---|---|---|
| 2,500, sharing the clients' four cores | 0.22 | | 1.7 s | 2.6 s |
| 10,000, on eight | 0.81 | 2.0, 2.0, 2.0 s | 1.5, 1.5, 2.0 s | 3.0, **3.7, 4.0 s** |
| target for 10,000 | 1 | 3 s | 3 s | 3 s |

### Admins' commands

A command should take 0.1 s if it only looks, and 0.15 s if it signs. These are whole processes on three cores of the shared machine, in one run at a097cd9b of
`go test ./internal/people/cli -run - -bench 'Policy|TenTimes|Helpdesk'`. The changed policy file replaces nine of each network's ten rules.

| seconds, at 9,800 members | 140 networks | 1,400 networks |
|---|---|---|
| `admin list` | 0.07 | **0.16** |
| `policy show` | 0.09 | **0.27** |
| `policy check` of an unchanged file | **0.18** | **0.45** |
| `policy check` of the changed file | **0.54** | **2.1** |
| `policy apply` of the changed file | **0.75** | **4.4** |
| `approve` of that change | **0.34** | **1.6** |

With 98,000 members, `remove` takes **0.27 s**, `approve` **0.25 s** and `pending` **0.21 s**.
When nine [helpdesk](../docs/guides/delegation.md) agents share one daemon, it accepts each command in **0.5 to 0.7 s**.
With 10,000 staff in OpenLDAP, a [directory sync](../docs/guides/leavers.md) takes **0.7 s**, or **2.5 s** to cut off 150 leavers. With 100,000 it takes **5 s** and **15 s**. That is `BenchmarkDirectorySync`, on two cores that also run the server and five agents.

With 100,000 members and 50,000 entries, [`access`](../docs/guides/history.md#who-had-access) should answer in 0.5 s for the present and 5 s for the past. For the present it takes 0.3 to 0.5 s, or **0.9 to 1.0 s** if it lists every member.
For yesterday it takes **11 s** on a voucher, and **12 to 17 s** from a file. A whole month takes **25 to 44 s**. Those are two runs of `BenchmarkAccess`, on eight threads of a machine that was three times oversubscribed.

With an agent for each of nine admins, **all 3,642** approved changes landed at their fifth approval, and nobody needed `--never-saved`. That is nine simulated months of 20 proposals a day,
in which five, six or seven admins answer each day, and each agent is up nine days in ten. The network is ideal. To repeat it, run `go test ./internal/core/signer -run OnARota -v -rota-months 3 -rota-present 5`.

Behind 1,000 waiting changes, a theft's removal should show in 1 s. Among 9,800 devices and 140 pairs, a running desk has its card in 0.24 s, and `pending` prints it in 0.6 to **0.7 s**.
`approve --all` asks about it in 0.6 to **0.8 s** and has signed it in 0.75 to **1.03 s**, and then takes about a minute over the rest.
Those are the best and worst of several runs on the same cores, of `go test ./internal/people/cli ./internal/people/desk -run - -bench Theft -benchtime 1x`.

A [roll-out with codes](../docs/guides/enrolment.md#a-roll-out-with-codes) takes the times below, with four hubs on loopback. The hubs, the commands and the devices all share two cores of the shared machine.
To repeat it, run `go test ./e2e/enrolment -run - -bench RollOut -benchtime 1x -timeout 1h`, and add `-devices 10000 -running 100` for the second column.

| step | 1,000 devices, three runs | 10,000 devices, one run |
|---|---|---|
| `invite --csv` | 0.35 to 0.41 s | 1.6 s |
| every `join --code`, eight at a time | 19 to 34 s | 216 s |
| the first admin's `add --waiting` | 0.57 to 0.66 s | 4.3 s |
| each further admin's, on average | 0.7 to 1.3 s | 4.0 s |
| from the fifth approval to the last lease | 12 s with 300 daemons running; 45 and 156 s with all | 19 s with 100 running |
| the worst cut-off at the hubs: in calm; during the joins; while an admin gathers | 4; 7; 26 ms | 2; 13; 22 ms |

### The data path

`'TUN$' -benchtime 5x -tun.peer wg=wireguard:PROGRAM` compares tunnels between two network namespaces. qmesh runs with its guards and 100 rules, and TCP uses CUBIC.
Each round loads the programs in a random order, and a ratio is the median of the rounds' ratios.

The link passes large packets whole, which flatters every tunnel. With *real segmentation*, the kernel cuts the packets and joins them again. With *no GRO*, they arrive one by one, as they do from a slow link.
These runs are from the large machine at dc79fdf9.

| measure | cores at each end | qmesh | times wireguard-go | times 58bc3ff |
|---|---|---|---|---|
| one stream, Gbit/s | 1 | 3.2, 3.3, 3.5 | 2.0, 2.0, 2.1 | 0.98, 1.03, 0.94 |
| one stream | 4 | 5.7, 5.8, 5.7 | **1.26, 1.31, 1.35** | 0.86, 0.85, 0.82 |
| four streams | 4 | 5.9, 6.1, 7.1 | **1.6, 1.7, 1.7** | 0.78, 0.79, 0.85 |
| four streams, with real segmentation | 4 | 4.3, 4.2, 4.3 | **1.6, 1.6, 1.5** | 1.09, 0.99, 1.03 |
| one stream, with no GRO | 1 | 0.92, 0.93, 0.93 | 1.5, 1.5, 1.5 | 3.3, 3.4, 3.4 |
| three flows of 64-byte packets, thousands a second | 1 | 328, 325, 356 | 6.7, 6.5, 6.0 | 4.2, 3.8, 4.4 |

With large packets and four cores, qmesh is 14 to 22% slower than 58bc3ff. Judging like packets once has [since gained](trains-and-budgets.md) 9% on one core, and has not been timed on four. A daemon's peak memory (RSS) was 34 to 44 MiB, where that release used 30 to 35.

The targets are ratios to the best other tunnel. That is Nebula at its commit 94372f4f, with AES and both its offloads (`-tun.peer nebula=nebula:PROGRAM`).
These ratios are from several runs on six cores of the shared machine, up to b654f8b2. Every one misses, and [the journal](batches-and-queues.md#what-each-miss-comes-from) says why.

| measure | times Nebula | target |
|---|---|---|
| one stream, with one core at each end | **1.2** | 1.6 |
| one stream, with two cores | **1.0 to 1.3** | 1.5 |
| four streams, with two cores | **1.0 to 1.5** | 2.5, with four cores |
| GB for a CPU second | **0.8 to 1.1** | 1.5 |
| no GRO | **0.4 to 0.5** | 1.1 |
| three flows of 64-byte packets | **1.1** | 1.2 |

#### Other routes at dc79fdf9

`Paths -benchtime 3x` sends one TCP stream by each kind of route. These runs are from the large machine at dc79fdf9, in turn with 58bc3ff.

| Gbit/s | now | 58bc3ff | target |
|---|---|---|---|
| direct | 5.1, 5.2, 5.5 | 4.9, 5.3, 5.6 | |
| relayed | **2.0, 2.1, 2.1** | 2.1, 2.1, 2.2 | 0.6 times direct |
| the TCP fallback | **2.4, 2.4**, 2.6 | 2.2, 2.3, 2.4 | 2.5 |
| relayed, with one leg on TCP | 1.2, 1.3, 1.3 | 1.2, 1.3, 1.3 | |
| userspace mode at both ends | 1.8, 1.8, 1.8 | 1.4, 1.3, 1.4 | 1.5 |

Over a round trip of 600 ms, userspace mode sent 1.3 times as much as TUN and received 0.98 times as much, in [one run each](userspace-tcp.md). The target is 0.9.

#### Slow links

`go test ./e2e/bench -run - -bench 'SlowLink|DICOM|RoutedFast' -benchtime 1x -timeout 1h` puts a modem that queues 300 ms between real daemons. The DICOM row needs dcmtk and dropbear.
The line has 10 Mbit/s and a round trip of 30 ms, and senders use CUBIC, unless a row says otherwise. A cell has the p99 of what is added to a call's round trip, in ms, and then the transfer's Mbit/s.
Each is the worst of three runs at 5858bf3b, after the first 5 s, with all cases side by side on an EPYC virtual machine of 32 cores. Its host was busy in one run, so brackets give the best run's p99 too.
The targets, for 10 Mbit/s, are 50 ms with the rate learnt and 15 with it given, at 90% of the throughput. Bold marks a figure beyond them.

| beside the call | `--uplink off` | learnt | given |
|---|---|---|---|
| an upload | 309; 8.96 | 31 (23); 8.81 | 12 (5); 8.62 |
| a download | 308; 8.96 | 30 (21); 8.84 | 14 (5); 8.61 |
| an upload with BBR | 60; 8.86 | 29 (22); 8.63 | 13 (5); 8.46 |
| uploads from three devices that start together | 311; 8.94 | **306** (301); 8.82 | **313** (28); 8.81 |
| an upload at 1 Mbit/s | 313; 0.81 | **85** (51); 0.80 | **19** (14); 0.78 |
| an upload over 600 ms | 308; 8.93 | **302** (300); 8.52 | 12 (5); 8.56 |
| the same, after the first 10 s | 311; 8.99 | **72** (68); 8.61 | 11 (5); 8.63 |
| an upload, and another outside the mesh | 307; 5.25 | **307** (302); **4.53** | **310** (303); **3.86** |
| dcmtk storing 24 MiB, from its first byte. An SSH session saw the same delays | 305; 8.40 | **141** (127); 8.21 | 13 (5); 8.05 |

With the rate learnt and no upload outside the mesh, the median delay is at most 26 ms. An upload fills the modem once before the rate is learnt. The DICOM row includes that moment, and so does the first row for 600 ms.
At 065df8b0, on a routed link with no modem and three busy cores, one stream carried a median of 4.4 Gbit/s (4.0 to 4.7 in nine runs), and 4.6 (3.8 to 5.1) with `off`.

#### Lossy links

`go test ./e2e/bench -run Line -v -parallel 15 -line '20/600/1 20/600/1x5 20/600/0' -line.limit 10m -tun.peer nebula=nebula:/usr/bin/nebula` uploads 24 MiB with CUBIC, over 20 Mbit/s and a round trip of 600 ms.
Cells give the median and range of three to ten runs, on three cores of a busy virtual machine. The target is 15 times Nebula's speed. [Bursts cannot reach it](lossy-links.md), since the bytes alone take 11 s.

| loss each way | Nebula 1.6.1 | qmesh | ratio |
|---|---|---|---|
| 1%, in single packets | 386 s (365–446) | 24 s (18–28) | 16 |
| 1%, in runs that average five | 110 s (100–145) | 28 s (22–33) | **4** |

With no loss the upload takes 16 s and the same bytes as without repair, but about 8% more processor time.
A new tunnel's first byte takes 2.4 s. If the line's MTU falls in mid-transfer (`/narrow`), TCP is silent for 3.8 to 6.5 s.

### Targets with no current figure

The present code has not been measured against these targets. [The journal](figures.md) has older figures for most of them, and bold marks a target that was missed then.

| case | method | target |
|---|---|---|
| the best hubs die at peak traffic, among 9,800 devices | | **a cut-off in 1 s** |
| a cut-off among 9,800 devices, signed behind a full 1 Mbit/s uplink | | 1.2 times light |
| silence in other tunnels when a relay or a border is removed | [only losses were counted](spare-ways.md#a-removed-relay), and there were none | one round trip |
| 1,000 busy daemons with a lease of 2 minutes | `reach/overload` | a cut-off in 2 s, and no lapse |
| 1,000 daemons accept a new device | `adds` | 500 ms |
| the worst cut-off among 1,400 gateways | `ten-times` | **150 ms** |
| a join on the LAN, with 100,000 members | `ten-times` | **2 s** |
| the memory of a hub with 2,000 roaming laptops | | **200 MiB** |
| the memory of a restarted server with 9,800 clients | `records-server` | 300 MiB |
| the memory of a server with 230 busy clients | `'Hub$'` | 100 MiB |
| handshakes answered on one core | `Answering`, in the tunnel's package | **5,000 a second** |
| a report of a theft reaches every device | `'Report$'`, in `e2e/desks` | 2 s |
| changes that no admin has to sign twice | [a simulated month](approving-once.md#a-month-of-changes) | **99 in 100** |
| commands behind a long queue of changes | `Backlog`, in `internal/people/cli` | 0.1 s to look, and 0.15 s to sign |

## Measuring the page again

Everything here is from the EPYC machine of 32 cores, in turn with 66a9f5b0. [Performance](../docs/reference/performance.md) has the runs that are not repeated here.

### The host's other tenants

The worse runs mostly coincide with time that the host took from the machine. The run of `cutoff 1000` whose worst was 432 ms belongs to a round that waited 943 core-seconds for the host, where others waited 3 to 112. Its floor rose too, from 24 ms to 38.
The second round at 9cc8f3a7 waited 654, and the first round of the small swarms 1,573. That one reached my own time limit: `health-system-leavers` stopped with three devices still to bar the thief. The one run of `start-of-100000` waited 1,619.

### Earlier runs of the same cases

| | commit | measured | 66a9f5b0 |
|---|---|---|---|
| `cutoff 1000`, in turn with the baseline: median; worst | 8d3fcf57 | 30, 31, 33; 54, 49, 58 ms | 32, 31, 32; 98, 47, 49 ms |
| `burst`: signed in time | 8d3fcf57 | 90 | |
| `mass-removal` on 8 cores: the 5,000 | 9cc8f3a7 | 1.7, 2.9, 2.3 s | 1.3, 1.2, 1.4 s |
| the theft behind it, which failed the scenario's 1 s in all six runs | 9cc8f3a7 | 1.4, 1.7, 1.3 s | 1.2, 1.4, 1.3 s |
| a join among 100,000, on 8 cores | 9cc8f3a7 | 5.0, 13.9, 5.8 s | 2.7, 2.5, 5.5 s |
| the cut-off in `reach/hubs-die-at-peak` | 9cc8f3a7 | 0.48, 0.53, 0.48 s | 0.43, 0.42, 0.42 s |
| `retired-tablets`, on 12 cores | 9cc8f3a7 | 0.78, 0.86, 0.73 s | |

I took both the join and the removal of 5,000 for regressions. On 16 cores the join was level, and **the removal was still 1.6 times slower.** It takes longer on fewer cores, so processor time is my guess. It is not traced.
`reach/leavers-fill-a-ships-uplink` failed in all three runs of 66a9f5b0, and passed in all three at 9cc8f3a7.

### Single changes

| | before | after |
|---|---|---|
| `access` for the present, from 4430c399 to 2c0d26bd | 1.07, 0.74, 0.95 s | 0.57, 0.52, 0.41 s |
| for yesterday | 8.7, 9.0, 6.1 s | 5.6, 4.7, 4.4 s |
| for yesterday, from a file | 7.4, 7.6, 6.5 s | 7.4, 5.2, 6.0 s |
| for a month | 9.0, 10.7, 7.8 s | 10.1, 7.0, 7.4 s |
| the longest silence in `reach/dispatch-600`, from 963b82b7 to 1ee5d431. No gain is shown, and only the last run passes | 5.0, 3.5, 3.5 s | 3.5, 5.0, 3.0 s |

### The data path on two machines

Tuned Nebula could be run only on the busy Intel machine, so the page gives that one. These are from the EPYC machine, at the earlier 4430c399.
On Intel, several cores gained 1.1 to 1.6 over 66a9f5b0. I did not find whether the machine or the commit makes the difference.

| | cores at each end | Gbit/s | times 66a9f5b0 |
|---|---|---|---|
| one stream | 1 | 4.8, 5.6, 5.5 | 1.03, 0.96, 1.02 |
| one stream | 3 | 7.4, 9.5, 8.4 | 1.03, 1.12, 0.97 |
| one stream | 4 | 6.9, 7.5, 7.4 | 0.96, 1.01, 0.95 |
| four streams | 3 | 8.8, 8.9, 10.8 | 1.14, 1.12, 1.01 |
| no GRO | 1 | 1.4, 1.3, 1.3 | 0.90, 0.97, 0.99 |
| through a relay | 2 | 3.2, 3.7, 3.5 | 1.05, 1.10, 1.02 |
| 200 uneven peers | 1 | 1.9, 1.5, 2.4 | 1.47, 1.14, 2.15 |
| requests and responses | 1 | | 0.91, 1.02, 0.97 |

There, 24 MiB took 18, 19 and 20 s at 1% loss, and 23, 22 and 22 s with the loss in bursts. The first byte to a known address took 1.8 s in all three runs, as it does in 66a9f5b0.

## Beside 9ee9c0cb

9d46fe87 and 9ee9c0cb took turns on the EPYC machine of 32 cores, three times each. Each round waited 114 to 873 core-seconds for the host.
**`cutoff --daemons 1000` gave no figure:** my time limit of 95 s ended all six runs, of both commits. The swarm was not run. [Performance](../docs/reference/performance.md#cut-off-on-one-machine) has the removal of 5,000, whose six runs passed.

It replaced these figures of the whole `mass-removal`, on 16 cores: 1.1, 1.4 and 1.3 s at 88174c0e, and 0.8 s in all three runs of 66a9f5b0.
A theft just behind the 5,000 took under 1 s. On eight cores it took 1.3 to 1.7 s, which failed the scenario's limit but met the 2 s target.

## The large runs before the work on the tail

| | median cut-off | worst cut-off |
|---|---|---|
| `co-op-rural`, at 5708f77d | **0.43 s** | **0.82 s** |
| `co-op-rural-faults`, at 29f87fb4 | 0.75 s | **3.9 s** |
| target | 0.39 s in calm | 0.7 s, or 1 s under faults |

Both are slower than the runs of 66a9f5b0 on other machines. The second failed one check, because one of 329 restarts took over a minute.

`health-system-short` has 100,001 daemons at 1,400 uneven sites. One site has 3,000 devices, a fifth of the devices roam alone, and light is 325 ms. `health-system-30000` is a smaller one.
Each column is one run at 29f87fb4, on virtual machines of 8 cores. **The larger failed the lab's checks,** with 15 outages of other tunnels and one gateway that took over 30 s.

| | 30,003 on 128 machines | 100,001 on 236 | target |
|---|---|---|---|
| from the last daemon's start to the last lease | 4.9 s | 4.1 s | 10 s |
| 99% of the devices have cut the thief off: in calm; as hubs, gateways and a server fail | 0.48; 0.56 s | 0.52; 0.62 s | |
| the cut-off in calm: median; worst | **0.93; 4.8 s** | **1.4; 3.3 s** | 0.8 s |
| the worst cut-off under those faults | **13.6 s** | **over 30 s** | 3 s |
| the worst on machines with cores to spare: in calm; under faults | 0.64; 0.73 s | **1.6**; 0.95 s | 0.8; 3 s |
| the longest silence of another tunnel | **13.6 s** | **24 s** | 3 s |
| the largest hub's peak memory | **311 MiB** | **580 MiB** | 200 MiB |
| the median device's memory (PSS) | 25 MiB | **28 MiB** | 25 MiB |

Up to 500 daemons share a machine, and the last ones were on machines whose hosts took up to 63% of their cores. [The journal](where-the-time-goes.md) has two earlier runs, and shows where the time went.
