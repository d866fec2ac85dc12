# Pacing the search for routes

## The problem

A device may need 999 routes at once, on a machine that can find them in seconds. The same device may have 999
peers that never answer, on a 1.5 Mbit/s uplink that it shares with 69 others. No one rate suits both.
All figures are from a 32-core machine that was busy with other runs, so counts are firmer than times.

## What was tried

**1. A token bucket of 200 attempts a second** (commit `2aa42c6`). Searches that got no token polled for one.
In the 1,000-daemon cut-off run, a device sending one-way probes to 1,009 peers never reached 30 to 70 of them in
15 s, in 13 runs of 13. One-way flows look like dead routes, so checks of working routes took every token.

**2. The same bucket with queues**, first contacts first (`19d472b`), and one-way flows trusted for up to 12 s
between checks. That ended the starvation. But an attempt is up to ten packets, and a removed device finds every peer
silent at once. A laptop in `scenarios/rural.yaml` also sent 303 kB of probes and 123 kB of lookups in its first 9 s,
with six others doing the same on 2 Mbit/s. The round trip there rose from 0.1 s to over 1 s, which caused more retries.

**3. A budget in packets that answers refill** (`83e0581`), like a congestion window. The first values repaid 4
for each answer. That was too little for routes through NAT, where most packets go unanswered: in the next rural run the
thief had not reached everyone in time for 17 of 20 removals, though the machine was overloaded too. It was also too much for routine checks, which then
paid for failing searches. Now a check repays what it cost, a new route repays 20, and unspent credit fades in two seconds.

**4. Two budgets** (`e614d12`). At 9,800 daemons no lease could be had at first, every laptop sent about 55
datagrams a second, and the machines never recovered. I had sized the idle rate for one device on one uplink, and not
for seventy. Housekeeping now gets 1 packet a second, and tunnels, orders and vouchers get 20.

| | fixed bucket | answers refill, two budgets |
|---|---|---|
| 100 relayed peers die: bytes a second spent searching | about 37,000 | 3,000 to 8,100 |
| one sender starts flows to 1,000 peers on loopback | 3.0 s | 0.8 s |
| probes a second from a laptop in a lapsed site of 70 | not measured | 0.4 |
| tunnels work again after that site's uplink returns | not measured | 0.8 s |

The first two rows are `TestSearchesForDeadPeersLeaveTheUplinkFree` and `TestOneWayFlowsToAThousandPeersAllStart`,
with `19d472b` on the left. The first counted the test's own messages at first, and how many bursts of them fell in
its window varied. It now subtracts them exactly, and the 37,000 is the old total less their nominal 9,900.

## Wrong guesses

- I blamed stalled bulk transfers in the rural scenario on these storms. Some remained with 19 daemons and no
  searches at all: the route was direct and every packet was answered. See [userspace-tcp.md](userspace-tcp.md).
- TCP was tried after a second of silence. On a starved machine everything is a second late, and connections grew to
  12% of the heap. It now takes 6 s with no UDP from anyone.
- The slow budget starved the way out of a site with no UDP. Probes spent it all before TCP worked, and laptops there
  took from 23 s to over a minute to get a lease. The probe of a dead uplink now dials TCP too, outside the budget, and the first
  answer refills it. My first two tests of this passed on the broken code: it takes an outage first, to drain the budget.
- Holding 32 packets for each search replayed every retry that the lease and seal code had made. It is now three for
  each channel.
- Vouchers flooded each changed record on every link, and signed about seven records each while their links settled.
  Records now change less, and spread in batches to three links. In a 96-device start, a reachable gateway's records
  fell from 578 kB to 150 kB.
- Checking a route only after three unanswered packets is too slow for a new TCP connection, whose third SYN comes at
  3 s. A peer that had moved while idle took longer than that. Checking on the first packet after 24 s made it 0.3 to 0.5 s.

## The slow budget starved live peers

When housekeeping got its own budget, the test of dead peers was moved to the tunnel channel, and so stopped covering it. A review
ran the old test again: it timed out. With 20 dead peers being retried, a live one behind a hard NAT took over 15 s to find, and with 66
tried in turn, 10.5 s. A peer's first search now draws on the fast budget while the uplink answers. Those two cases take 0.18 and 0.31 s,
and the old test is back beside the new one.

The test of dead peers later failed at 10,343 bytes a second, and twelve more runs gave 6,500 to 9,900: far more than 20 probes a second can weigh. I blamed
large lookups, and charging for their size changed nothing. Counting packets showed 75 probes a second. Attempts to replace a relayed route were charged to the budget but never
waited for it. Now they do, and the test gives 3,200 to 3,700.

## Lookups fed their own overload

Opening all 499,500 tunnels of 1,000 members in 85 s lost a tenth of the first packets on the slower machine, and I had put that down to processors: the profile was flat.
But a machine that is a tenth short should only be 10 s behind at the end, and a packet may wait 30 s. Every flow that failed twice had a gateway at one end.

Counters showed why. A laptop needed 110 lookups in its first 20 s and sent 524. A search waited as long as other laptops took to answer, which was no time at all, and then asked
three more holders. So once a gateway was 250 ms behind, its load grew fourfold. The search budget did not stop that, since laptops kept answering and refilled it.

| option | outcome |
|---|---|
| go by the holder's round trip from probes | on paper: probes are rare, so the figure is stale just when it matters |
| back off from any holder that has not answered | on paper: the first lookup after an uplink's return would wait for it |
| send records that nobody asked for, eight to a packet | on paper: it spares the gateways, but only when a device wants everyone, and doubles the signatures to check |
| **each answer echoes its lookup's time. A search waits by that, and a holder that takes over a second gets one packet at a time** | chosen. A dead holder is treated as before |

| the opening alone, three runs in turn on the slower machine | probes lost, of 665,000 | processor seconds |
|---|---|---|
| before (73f2b34) | 75,256; 41,854; 10 | 3,859; 3,655; 3,339 |
| after (76b5b42, less the rule for splits) | 0; 0; 1 | 3,284; 3,295; 3,392 |

My first trial nearly made me drop it. On 16 cores, which is a third too few, it halved the lookups and lost as many probes. No pacing helps there.

The price is that a voucher which answers slowly on purpose can delay a first contact with one of its own site's laptops by 12 s. Withholding the record costs 250 ms.
Vouchers' records are exempt, so no order waits for this.
