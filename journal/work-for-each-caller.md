# A hub's work for each caller

## The problem

When three wide hubs died among [100,000 daemons](where-the-time-goes.md), the other hubs' work tripled. The profiles of the twelve wide hubs, 1,225 core-seconds in all, showed work that grew with the callers and not with the events:

| where | core-seconds | why |
|---|---|---|
| `Roster.decoded`, largely within the next two rows | 207 | Asking whether a key was known decoded its member and kept it. A hub came to hold half of the membership, and each look-up then walked a linked list in cold memory. |
| `overlay.Tick` | 190 | Up to 100 ticks a second each visited every peer. |
| `replica.fetchFrom` | 75 | After each message it visited every link, and looked up each that claimed news. At a late hub they all do. |
| `fleet.fill` | 1.4 of 11.8 GB allocated, at one hub | Each page for a voucher sorted every site's pulse. |

The median hub also received about 170 copies of each order.

## What changed

**Look-ups decode nothing.** `Roster.Has` reads the key where it lies. Its cache holds pointers into the records, and grows with its misses, from 256 slots to 65,536.
`BenchmarkAHubsLookUps` asks whether a key is barred and whether it is known. These are single runs on a busy machine.

| keys in use, of 100,000 | before | no decoding, 256 slots | with a growing cache |
|---|---|---|---|
| 10 | 65 ns | 64 ns | 40 ns |
| 200 | 100 ns | 200 ns | 53 ns |
| 33,000 | 457 ns | 779 ns | 564 ns |

I had expected the last row to fall most, and it rose. The gain there is memory: 15 to 25 MB of decoded members at a wide hub. The time was saved by asking less often.

**Callers rest.** A tick tends the hubs, the LAN and the peers that this device needs. Any other peer rests until the soonest time that was asked for while it was last tended, or until some part looks it up by key or has it asked.
A new view, an order or a change of the budget wakes them all, and so does the first tick after each second. That bounds the cost of any dependence that was overlooked.

Two were overlooked, and `TestRemovalsCrossHubsWhoseUplinksAreThin` failed for each. A caller that has never answered goes by the other callers' round trips, and how a silent one is chased depends on the budget.
I found them by listing, after each tick, the resting peers whose asks were overdue: 1,427 in one run, then 70 in six, then none. The overlay's tests now make that check after every tick.
In a large mesh, a caller that has never answered rests all the same. Tending and sorting such callers seemed to be most of the 12% that one starved hub still spent on ticks.

**A change among the callers is passed on less often,** the more there are: 0.2 ms for each peer, from 50 ms up to a second. It only changes the list of followers. A change of sources is as quick as before.

**The replica keeps a list of the links that are not idle,** and each link notes whether its peer is a voucher. A temporary check of both, after every event, held through the replica's tests and the simulator's.
Links that wait for room now share the message that they are to send. Their copies were 27 MB at one starved hub.

## The copies of an order

The first guess was that each caller of a late hub sends it the order. That is true, and there is a second cause. A hub that gets an order from a caller takes it for new, and sends it to all 139 other hubs. The lab does not count copies by sender, so their shares are not known.

| option | verdict |
|---|---|
| each caller waits a uniformly random time | not built. Over 2 s, a hub with 6,500 callers that is 100 ms late would still get 325 copies. |
| the hub asks a few callers, and tells the rest to hold back | not built. A check has no flag left, and the callers would have to trust it. |
| **a few callers go at once, and the number grows exponentially for a second** | built. The first copy silences the rest. |
| **a hub that has seen the new digest from more than eight callers tells no other hub** | built. Liars who fake that digest only leave the other hubs to hear by their own checks. |

A caller counts the wait by when its answered ask left, since an answer may have stood for seconds in a full uplink. Links for a repair take turns in the same way, over 8 s.
Nobody waits in a mesh of up to 15,000, nor for a hub that says that it is lost, nor with an order that no hub is known to hold. An order that a caller has held for 4 s never waits, so a heal is as quick as before.

In `TestALateHubGetsFewCopiesAndPassesNoneToTheOtherHubs`, 400 callers sent 306 copies before, and 4 after. In `TestOneCallerAloneBringsAHubAnOrder`, each caller in turn is the hub's only way, and the order arrives within 3 s.
The reach simulator's meshes are too small to take turns, so only those tests, the swarm and the large runs have met this rule.

## What it gained

**The swarm shows no gain at 2,000 callers.** This is one run each of `experiments/hub-work/callers.yaml`, in which two of twelve hubs die and one stands still for 15 s.

| | 4430c399 | a43b29d0 |
|---|---|---|
| a hub's cores: quiet; a removal every 5 s; under faults | 0.08; 0.19; 0.22 | 0.08; 0.19; 0.24 |
| peak memory: the median hub; the one that stood still | 180; 215 MiB | 172; 239 MiB |

Its hubs are never late, have a third of the callers, and look up no addresses for tunnels.

**Among 100,000 real daemons,** the mean hub under faults went from 0.54 cores to 0.23, and the median hub from about 170 copies of an order to 28. That is one run each, and the second, at 863d023d, also had other changes to hubs and relays. So it does not give this change's own gain.

## What is left

- **A link costs about 70 KB:** three goroutines' stacks, QUIC and TLS, and the collector's headroom. With three of seven hubs gone, every lone device counts as lost and links to all the rest. Each then had 3,460 links, and over 350 MiB. They have since been [bounded by the machine's memory](bugs/hubs-memory-has-no-bound.md).
- **One wide hub still grew to 840 MiB,** on a machine that was short of cores. By its heap profile, some 18,000 connections were waiting to be accepted, with two goroutines each. That queue is the emulated network's, and has no bound. A kernel's has one, and is not in the process.
  The product's part is that it takes the node's lock to accept each connection.
- Links that wait for a hub's window each look again every 150 ms. That was 5% of a hub's time with 2,100 waiting.
