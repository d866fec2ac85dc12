# Splitting the overlay and the routes

**Problem.** `overlay.Node` and `route.Node` were each one object spread over about 20 files, and any method could read any field. `overlay.peer` had 47 fields.
The next changes to the design replace the list of hubs, a hub's budgets and the push of an order. Several people could not have done those at once, and nobody could say what one of them would disturb.

## What was built

Each `Node` now only joins parts, and each part is a package below it. No part imports its `Node`, so none can read a field of it. `go doc` of the two packages lists the parts.

- **Shared facts are few, and are in packages of their own:** `event` (the time, the view, the outbox) and `peers` in both, and `hubs` and `place` in the overlay.
- **A part keeps its own state for each peer in a `column.Column`,** which is a slice by the peer's slot. A peer takes no room in it until the part writes there.
- **One function plans a search, and one loop obeys:** `planSearch` in the overlay, `planRound` in the routes. Each takes a `situation` of plain values.

| to change | replace |
|---|---|
| who the hubs are, and how a key ranks them | `overlay/hubs`. The routes take their relays from `route/ways`, and list the hubs in `route/self` |
| a hub's budget | `overlay/load` and `route/load`. Other parts reach them through interfaces of one to four methods, but for the wiring and one constant |
| who sends an order, and when | `orders.Pusher`, which has one method. `orders.Repairer` is apart from it |
| what a device does when its hub dies | `planSearch`, and `choice` |
| how many links a device keeps | `choice.Linker` |

## Figures

Tests are left out. The first figure is just before the split, and the second after it.

| | overlay | route |
|---|---|---|
| methods of `Node` | 202, then 33 | 222, then 52 |
| of the next largest types | 4, then 24, 22 and 21 | 7, then 29, 22 and 18 |
| `&&` and `\|\|` | 411, then 323 | 463, then 354 |
| of those in 1,000 lines | 116, then 63 | 111, then 63 |
| lines with three or more | 24, then 1 | 31, then 9 |
| lines | 3,548, then 5,134 | 4,153, then 5,650 |
| longest file | 422, then 262 | 342, then 273 |

**The density flatters the result.** Over half of its fall comes from the new lines, which are imports, constructors and the comments of exported names. And many disjunctions became lists in a `case`: the lines with such a list went from 37 to 93.
The rules are the same rules, so the code is still three times as dense as Tailscale's `magicsock`. Only a design with fewer cases can mend that.
`route/peers.Peer` still has fields that several parts write, such as `Back` and `ChallengedAt`.

**Behaviour is the same.** `qmesh-lab reach --trace --watch '*'` printed the same 14 million lines before and after, over 200 runs with every kind of fault, and sizes from tiny to campus.
That simulator has no surveys of lossy paths and no small MTUs, so the 2,745 small worlds of the two packages' own tests were compared too, by a digest of every datagram and its time.
Two things differ on purpose, and no trace shows either. A peer that is forgotten now loses its measurements at once, and only the routine sweep forgets the addresses that `Hail` is trying.

**Cost.** The runs were side by side on a busy machine.

| | before | after |
|---|---|---|
| eight small seeds, processor time | 13.4, 13.2 s | 13.4, 13.5 s |
| their peak memory | 169, 162 MiB | 167, 174 MiB |
| a region of 1,500 devices, processor time | 27.9, 28.1, 24.2 s | 29.9, 30.3, 24.7 s |
| its peak memory | 408, 436 MiB | 408, 397 MiB |
| its allocations | 2,613 MB | 2,591 MB |

So the region takes 2 to 8% more processor time. Its profile puts most of that in the collector, which has more small objects to mark.

## Options

| option | why not |
|---|---|
| Separate types in one package | Nothing stops one from reading another's fields, which is how the trouble began |
| One peer struct that embeds each part's state | The parts need the peer's type, and it would need theirs, so the imports would form a cycle |
| A map by key in each part | A hub's tick visits every caller in several parts, and each visit would hash 32 bytes. Not measured |
| Passing a packet's pointer to the MTU's callback | Every packet would escape to the heap, so it goes by value |

## What went wrong

**Deleting the code for older releases changed a fault test.** `readsLoad` kept a hub from telling of its congestion to release 58bc3ff. By accident it also kept that from any peer that had not yet exchanged a check.
Without it, seed 707443 of the test with thin hubs took another course from its 83rd second, and one site's traffic after the heal came to 1.02 of its limit. It had been 0.99.

That site's gateway took 10 s to return to two hubs that had restarted and reset its links. [Asking such a hub at once](../experiments/recovery/ask-at-a-reset.patch) mended that, and another site then came to 1.07.
So the mesh has no margin in that case, and trying changes until the seed passed would have proved nothing. The old behaviour is back, as `Said.Acquainted`, and the run is again the same as before the deletion. It should go with the hub's single budget.
