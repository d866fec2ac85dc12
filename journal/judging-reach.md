# Judging whether an order reaches the last device

## The problem

The promise of 30 s rested on code that only the lab ran: a few dozen scenarios, each written after somebody had imagined its fault, on a
checker that excused 20 s after any fault. Every failed run added a rule. We needed a judge that invents the faults itself, replays them,
and does not take the product's word for who is connected.

## Showing that it finds real misses

There were two ways to show it. Taking rules out of the new code is cheap, but shows only that the judge notices what we already know
to remove. Running the released code is the real test. It uses goroutines, QUIC and TLS, so it ran under `testing/synctest`, with a pump that
let the goroutines and the simulated network take turns every 2 ms (`experiments/released` at 1f0eb53, about 400 lines). Its replica
was a stand-in, and it had no tunnel traffic.

| released code, against its own promise of 30 s | seeds | missed |
|---|---|---|
| 4 to 16 sites | 300 | 19 |
| 17 to 60 sites | 60 | 9 |

The one that I traced was a gateway that regained another by TCP alone. A seed cost about 4.5 s, against 0.6 s for the pure cores, and did not replay
packet for packet. So the experiment went with the old code, and the tests keep the cheap way.

The opposite mistake is an oracle that asks for the impossible. A design that shouts at every address every second, in 60 lines that share nothing
with the product, meets every bound. Without TCP, the LAN or the addresses, it misses within three seeds.

## What "connected" means

The first design of the overlay came with its own definition: only a part without a quorum looks for the rest, so only its routes count. That would have
let the design grade itself. The released code already bridged one excluded case, in 4.2 s: a reachable site is cut off, and regains a single site behind NAT, which it cannot dial
(`scenarios/reach/one-site-of-the-rest.yaml`).

So the oracle counts every route, sorts routes by how hard they are to find, and gives each sort a bound. Holding the overlay to that sort of route is where its watching of
silent vouchers came from. One sort has no bound: a hole for one laptop, at a site that lacks nothing. Finding it would take all 9,800 devices polling every dead gateway. The summary counts those
routes in every run, so that the gap stays in sight.

## What it found in the new design

| found | cause |
|---|---|
| no link ever formed | a tuple assignment appended a packet before setting its sender. Orders still arrived in most seeds, by checks alone |
| a device had M sources and never got the order | all but one were relayed by a liar, which passed checks and dropped anything as large as an order |
| an order signed in a cut-off part stayed there | the one device that reached both parts had sound sources, and had stopped asking the lost ones |
| a cut-off voucher that only a tethered or lone laptop could reach | only gateways watched the silent vouchers |
| the same, behind a lying gateway | still only gateways, at a site |
| idle uplinks at 75 to 116 MB a day, against 50 | mostly TCP and checks when gateways were dead, and links, probes and records when some sites had no UDP |

Of the first 600 small seeds, 22 missed. After one round of fixes, 16 of 8,000 tiny ones did, and after another, 4 of 8,000 new ones of mixed sizes.

A run of 100,000 still [missed 56 times](../docs/reference/testing.md#simulating-the-network), and one seed in 36 did at 140 sites. I blamed my own TCP, whose window held ten small messages and which had no lanes.
With both mended, and a few changes to the routes, six of eight seeds still missed. So those look like the design's: sites with only TCP keep searching for every voucher through their one way out. That is not fixed.

## Where the judge was wrong

Each of these loosened a check after it had failed.

- It took a plain majority for a quorum, which liars can give to both sides. And it held a part that had regained only some vouchers to the bound for one fault.
- It held a busy device to the bound for one fault when a liar and another fault coincided. A busy device checks one source, and a liar can be that one.
  Checking them all in turn would multiply the cost of busy sites, so that case has the idle bound.
- In the lab, 20% loss in bursts of a second cannot meet 2 s: one site was dark for four seconds running. Starting the clock at the end of the burst would have
  excused nearly any delay, as the next burst is never far off. So only the dark time of the two ends is taken off.

One more was the stand-in's fault. It did not tell the routes which address a packet leaves from, so no laptop knew that it was tethered, and a dozen seeds blamed the overlay.
Whatever stays in the shell round a pure core has to be imitated, and is then not judged.

## What a seed costs

I expected a tenth of a second for a few dozen devices and a few seconds for the co-op, from counting an idle device's packets. A start costs far more
than idling: every voucher finds a route to every other, and every device publishes its record. The profile is flat, and nearly all of it is the product's own work on probes and records.

| size | devices | CPU a seed |
|---|---|---|
| tiny | about 15 | 0.12 s |
| small | about 50 | 0.6 s |
| medium | about 200 | 4 s |
| wide, 140 sites | about 570 | 30 s |
| co-op | 9,800 | about 10 minutes, and over 6 GB |

Ending a round once nothing is owed saved nearly half. The rest came from the mix of sizes. Most causes showed with four to eight sites, since liars and holes
matter most where routes are few, but the rate of misses is a hundred times higher at 140. What depends on size is the length of a sweep and the load on a thin uplink, and only the wide seeds test that.

## The lab's limits

A lost probe is not the only way to be silent: TCP and the wait for a session deliver late. So a flow is timed by the gaps between arrivals, and the recorder starts a new run at a probe that
was held up. With the dark time taken off, the first release passes the 20% case too, so its 4.4 s was the network's floor. The lab's TCP used to retry every 200 ms through a cut, which made every heal look quick. It now backs off as Linux does.
