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

A packed device holds about 0.4 MB of heap and 0.13 MB of stacks. The largest part is quic-go's listener, at 114 kB. Leaving that out would need a switch, and only lone devices could do without it.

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

**All 100,000 have not been played.** `health-system` was given 44 GiB, and used that up after 1.7 s, with about 85% of the devices started. That took 4,800 s of processor.
By arithmetic, the packs need 55 to 70 GiB. That leaves about 350 MiB for each of 140 hubs on a machine of 128 GiB, and real hubs have peaked at twice that.
The run also spends most of its time in the start, so expect an hour or more on 32 cores until the hubs' design changes.

A scenario has at most 130,000 devices, and the emulated network 131,072 hosts. Both must grow for a swarm of 250,000.
