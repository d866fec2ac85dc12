# A swarm on one machine

## The problem

The one run of 100,000 daemons took 256 machines and never finished starting. No design of the hubs can be tried at that price.
The simulator is cheap, but it has no QUIC, no collector and no sockets, and those are much of a hub's load.
So hubs stay whole daemons, and the other devices are packed into a few processes. 32 cores must then play several hundred, which means slowing time.

## The clock

| option | what it gave |
|---|---|
| `testing/synctest` | Not tried. It has one process, and work takes no time in it, so a hub could never be overloaded. |
| a fixed slowdown, built into Go's runtime | A prototype. At 24 times slower, with 27,000 devices, timers still ran up to 2.1 s late at the start. The factor must be found again for each machine, and the calm minutes pay it too. |
| **a clock that waits** | No timer was over 5 ms late, on six cores of a machine whose load average was about 100. A tenth of the health system played its first 3 s forty times slower than life, and its calm seconds about three times slower. |

Each worker's runtime reads the time from shared memory. Where its scheduler would block, it posts its next timer, and the conductor wakes it then.
The conductor moves the clock no further than 5 ms past any process that has work. A hub's processor time moves that hub's own time on, and a hub that gets ahead is stopped.
That takes four edits to the runtime, in an overlay. They will need refitting for some later Go, and a test says so.

Two things went wrong, or nearly:

- **The kernel keeps real time.** An overloaded daemon drops datagrams by their age, which it takes from the kernel's stamp. Against the swarm's clock each looked days old.
  No test showed this, and reading the socket code did. The clock now remembers when each millisecond began, and the stamp is looked up there.
- **A collection holds the clock.** Packs that collected in turn would each stop all the others. So they collect together, and as seldom as `--memory` allows.
  A profile gave the collector 22% of a pack's time at the start, and the growth of new goroutines' stacks 13%. Idle goroutines are now reused.
  The machine was too busy to show what either change gained.

## What a packed device is

A whole daemon holds about 27 MiB, so 100,000 cannot fit. A packed one is the replica, fast path, links and port, wired as the daemon wires them.
The prototype put switches in the product, to share signatures, rosters and authority entries. The first two already had a seam for the simulator. The third is one more edit in the overlay.
The product gained only a counter of the orders that it sends.

A packed device held about 0.4 MB of heap and 0.13 MB of stacks. The largest part was quic-go's listener, at 114 kB, [until it was made smaller](#fitting-100000).

## The baseline

These are single runs, on six cores that other work shared. That inflates a hub's processor time.

| `health-system-tenth` | measured | target |
|---|---|---|
| the last lease, after the last start | 13.2 s; half by 7.6 s | 10 s |
| a cut-off in calm | 1.03 s | 0.8 s |
| a cut-off as two hubs die and one freezes | 1.32 s | 1 s |
| a hub's cores: starting; in the 5 s after a removal | 0.49; 0.25 | |
| a hub's peak memory | median 131 MiB, most 150 MiB | 200 MiB |
| copies of one order from a hub | 2,377 | 1.2 for each caller |
| a hub's messages and bytes in the start | 88,000 and 23 MB | |

The run used 850 s of processor and 15.6 GiB. An earlier one counted 89,400 messages and 23.4 MB in the start, so the limits in CI lie about a third above these.
Entries trail orders by far: after the hubs failed, 43 devices had not accepted the entry 16 s later. That is not traced.

CI's run, on 32 busy cores, took 91 s in place of 299 s and gave nearly the same figures: 88,000 messages in the start, 2,364 copies, and cut-offs of 1.10 and 1.36 s.

`health-system-leavers` removes 300 devices, and one more a second later. The theft took 3.7 s, against a target of 1 s, and the 300 took 8.1 s.
Before the kernel's stamps were mended, a similar run, in which two hubs had also died, gave 5.8 s and over 16 s.

## Fitting 100,000

At first `health-system` used up 44 GiB after 1.7 s, with about 85% of the devices started. All 100,001 now fit in 59 GiB, with the garbage that the packs are allowed, and a tenth in 8.2 GiB where it took 14.

| change | why |
|---|---|
| neighbours in one pack link by a pipe | The end of a QUIC link takes about 50 kB and a TLS handshake, and a LAN loses nothing. A device that a step may part from its neighbours keeps QUIC, so the pipe needs no faults |
| QUIC's listener opens at the first call | Its queue was 100 kB of each device. Go takes no overlay in its module cache, so package `links` imports a stand-in |
| a pack's heap is on huge pages | Each device finds nothing of its own in the caches |
| a pack's timers wait until it has no other work | Each timer that was brought forward cost a pass over all the others, 6% of the time |
| [the product ranks its hubs once](starting-100000.md#work-that-grew-as-a-product) | That was 40% of the time |

They were not timed apart, and the machine's other load changed too much to time them together. **The swarm is still slow.** A profile of a pack is now flat.
On about eight cores, the start of 100,001 took 15 minutes, a calm second about 25 s, and one removal about 3 minutes. So the thirty removals of `health-system` would take about three hours, and it has not been played to its end.
Cutting each site to five devices keeps the hubs' load, at about a fifth of the cost. [The results](starting-100000.md) are in an entry of their own.

A scenario has at most 130,000 devices, and the emulated network 2,048 sites of over seven hosts. A log has at most 200,000 members, so those caps were not raised for 250,000.
