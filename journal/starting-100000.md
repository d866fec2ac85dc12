# Starting 100,000 devices in the swarm

**Problem.** [The hubs' new design](who-uses-which-hub.md) had been played only at a tenth of its size, where the last lease took 10 to 13 s.
Each figure here is from one run of [the swarm](swarm.md), on a machine whose load average was about 100. That inflates a hub's processor time, and so the times that depend on it.
The scenarios other than `health-system` are in `experiments/swarm`.

## The limit

The devices start within 2 s. A lease needs 79 of the 150 sealers to be up, which is at about 1.5 s, and then two rounds of their answers.
The last device to start, behind a satellite, needs a round trip to meet a hub, a confirmation after that, and a round trip for its grants. That is about **2 s after the last start**.
Each caller costs its hub a key, a verification and a quarter of a handshake, about 0.3 ms, and about 20 datagrams. So a core should start 2,000 callers in about 1.2 s. It takes about 4 s.

## Results

| run | what it had | the last lease, after the last start | cut-offs | a hub's memory: median, most |
|---|---|---|---|---|
| 26,997 devices: all the hubs, gateways and lone devices | equal weights, and none of the changes below | 14.5 s; half by 4.5 | 0.59 s | 100, 225 MiB |
| **all 100,001** | weights by uplink, and flights that overtake | **4.8 s**; half by 2.2 | 0.52 s | 86, 440 MiB |
| 26,997 again, `hubs-of-100000` | also the rules for TCP, and [paced bursts](one-queue.md) | 3.3 s; half by 1.4 | 0.72 s as three wide hubs die, 0.52 s as a fourth freezes, 0.66 s as they return | 100, 660 MiB |
| `health-system-tenth` | the same, with equal weights | 4.7 s | 0.47 s; 0.72 s as three fail | 79, 139 MiB |

The rows differ in several things, so they do not give any one change's gain. The run of 100,001 was stopped 2.7 s after its one removal.

With weights, each of the 12 wide hubs has about 6,500 callers. It holds 270 MiB, uses over two cores during the start, and 0.2 when quiet.
A hub with 2,000 to 2,400 callers holds 150 to 170 MiB, and uses 0.08 to 0.10 of a core when quiet.

## What made the tail

A trace of each message at a tenth of the hubs' load showed three things.

**Grants were lost in bursts.** When a grant came, a hub sent 700 replies of 700 bytes at once, into a router that holds 250 kB. A caller that had been told to wait then stayed quiet for as long again as it had waited.
A hub now [paces every burst](one-queue.md). So two other cures were not built: keeping the replies for a repeated request, and a shorter wait.

**Each relay needed two confirmations.** A relay has one flight out. Its first left with the first few devices, and stayed out until the sealers had a quorum. The others then needed a second, and so on down the tiers.
Now a relay's next try takes both batches, while the earlier flights may still land. In virtual time, the last of a site of 200 is leased 0.93 s after the first, where it was 1.49 s.
A flight to the panel is never overtaken. A voucher starts afresh on a new request, so a steady stream of newcomers could keep a hub from ever landing one.

**A late hub was buried in TCP connections.** Six hubs of one core, with 2,000 callers each, took 26.6 s to start and 330 MiB. [The bug](bugs/unread-callers-bury-a-hub-in-connections.md) has the loop. With both its rules they took 3.8 s and 167 MiB.
These four runs of that start were made side by side, on one later commit, and on a busier machine:

| rules | the last lease | a hub's memory, most | its messages |
|---|---|---|---|
| neither | no lease by 16 s | 366 MiB | 215,000 by then |
| a crowd's dials wait 1 s | 11.6 s | 243 MiB | 186,000 |
| the connections share one reader's turns | 8.7 s | 207 MiB | 164,000 |
| **both** | **5.8 s** | **169 MiB** | 113,000 |

I first took the shield against needless handshakes for the whole cause. The turns gain more.

## Work that grew as a product

| work | share | now |
|---|---|---|
| a device ranked all the hubs three times for each new neighbour on its LAN | 40% of a packed device's start | it keeps the ranking until the view or the hubs change |
| it looked up every neighbour again for each new one | 6% of the same | only the new one |
| a hub asked the roster about all 140 hubs for each caller's comparison | 22% of a wide hub, after the start | it asks only about records that the caller lacks |
| news of a gateway walked all of a hub's callers, ten times a second | 8% of a wide hub's start | only the hubs among them |
| a voucher asked the roster about every request on file, for each batch of grants | 7% of a thin hub's start | only about those that it grants |

The shares are from profiles before each change. None was timed afterwards by itself.

## Still in the way

- **Gateways × hubs.** A gateway that finds a first choice silent names other hubs, so its record is news, and floods all 140. At a start most do, since the hubs start too. That was 0.6 MB each way at a thin hub, and 2.5 MB over the start and four faults. It could be left out where the usual hub is silent to all.
- **A wide hub that resumes after a freeze** takes its callers' queued checks for a sign that they lack an order. It then repeats the order at each timeout, while their answers wait in its own socket. That came to 42,000 copies, three cores and 660 MiB, for about 7 s. A hub's timeouts now follow its own lag, but this run has not been repeated.
- **Every device asks all its hubs for a lease,** since a confirmation takes longer than its patience. So a hub sends about three times the grants that are needed.
- **A link is most of a hub's memory.** One with 1,500 links had 37 MB of stacks, for three goroutines each.
- **250,000 devices cannot be members.** A log holds at most 200,000. `hubs-of-250000` has their hubs' load, with 30 hubs of four cores and about 7,000 callers each. It used up its 55 GiB at 5 s, when no device had a lease. The hubs were then using 3.2 cores and 600 MiB each. That is not traced.
