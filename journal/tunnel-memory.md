# Where a tunnel's memory went

The window around wireguard-go went when qmesh got [its own data path](data-path.md). 04b8eb7 has that code.

**Problem.** A small device must stay under 50 MB with 1,000 members and five busy peers. `TestMemoryFollowsThePeersInUse`
gives one daemon a checkpoint, ten saturated TCP streams and 240 peers that are off, and reads its peak resident size.
About 24 MB of each figure is mapped program text. The machine was shared and heavily loaded throughout.

| step | peak |
|---|---|
| only packets with no session capped | 179 MB |
| a window of 24 packets inside wireguard-go, each way | 76 MB |
| a window of 16, one send buffer shared among writers, at most 16 unanswered peers configured | 57 MB |
| the collector at 35% in userspace mode | 48–49 MB |
| receive buffers tuned up from 128 KiB | 48–50 MB: no gain, taken out |
| a window of 10, and writers counted over a second rather than while inside `Write` | 46–48 MB |
| TCP buffers of 512 KiB, not 1 MiB, after the test failed at 50.1 MB; seven runs each, side by side | 45–46 MB, against 47–52 |

The first guess was that the 64 KiB buffers mattered only for packets that wait for a session. They matter for every
queued packet: wireguard-go queues 1,024 for each peer, and TCP fills whatever queue it finds. wireguard-go has no hook for
a packet that it discards, so the window cannot count exactly, and resets after 5 ms with no progress.

**Short of CPU.** The test failed once more, at 51.1 MB, at a load average of 2,000. Confining it to four cores beside 24 busy loops
gave the same. I blamed the window, which took packets that were only late for lost and let more in. That was the smaller part. Go counts
all that is allocated during a collection as live, so slow collections read 14 MB of live heap for 10, and the next goal was 35% above that.

| on four starved cores | runs | peak |
|---|---|---|
| as it was | 8 | 48.1–52.7 MB |
| a window that waits 500 ms | 4 | 48.0–51.0 MB. Forged packets could stall it that long |
| a collector that believes a rise of up to 4 MiB only slowly | 6 | 47.7–50.3 MB |
| that, and a window that waits 100 ms once after it has given up too soon. Kept | 13 | 46.5–48.0 MB |

A peer that is off cost 25 KiB for as long as anything was sent to it. Past 16 of those, a device sends only a check note, and
the other end, if it is up, starts the handshake. That costs half a round trip and no state.

**All pairs.** 140 daemons with all 9,730 pairs live lost none of 29,198 probes, and held 11.5 MiB of anonymous memory each.
Setting a pair up took about 5 ms of CPU over both ends, the emulated network included, with no one hot spot: X25519 was 27%.
That puts 499,500 pairs at about 80 s of 32 cores. The one attempt at that size here shared its machine with other large runs, fell
behind, and was stopped at 56 GiB. Afterwards the handshakes that a device starts on request were bounded at 128 at a time.

## Paying for a larger program

The guards, the new routes and the admins' features made the program 4 MB larger, and about 3 MB of that is resident. `TestMemoryFollowsThePeersInUse` then failed its 50 MB whenever the machine was busy.
These are its peaks with five or six copies sharing four cores.

| build | peak |
|---|---|
| 044c252 | 47.2 to 49.6 MB |
| the larger program | 51.0 to 51.7 MB |
| and no garbage from the lab's emulated network | 50.3 to 50.9 MB |
| that, and TCP buffers of 256 KiB in place of 512 | 47.4 to 49.1 MB |
| that, and **20% growth for a heap over 8 MiB**, in place of 35% or 4 MiB | 47.8 to 48.5 MB |

Smaller buffers would halve a transfer's speed over a long link, so the collector pays. Its cost in processor time was not measured. An idle heap is under 8 MiB, and a device with hundreds of tunnels keeps its 60%.

## After the new data path

The test failed again on a busy machine, at 50.2 to 52 MB. About 30 MB of that is the test program's text. In a heap profile the largest live items were gVisor's buffers
and the queue of tunnels' packets, which could hold 2 MiB and more. The queue's slices also made 37% of all garbage. These peaks are with four copies on three cores, or three to six on four.

| build | runs | peak |
|---|---|---|
| as it was | 6 | 47.9 to 50.5 MB |
| a queue that reuses its items | 4 | 47.9 to 49.8 MB |
| that, and 2 MiB of growth for a small heap in place of 4 | 4 | 48.3 to 49.1 MB |
| that queue, and a goal of 8 MiB for a heap of 4 to 6.7 | 3 | 49.6 to 50.3 MB |
| that queue, and no queue at all behind the lab's socket | 2 | 48.7, 49.3 MB |
| that queue, with room for 512 KiB | 7 | 46.9 to 48.6 MB |
| the same, with either tighter collector | 5 | 46.4 to 47.6 MB |
| **the same, with 4 MiB of growth only as far as 9 MiB** | 6 | 46.2 to 47.4 MB |

I expected the garbage and the collector to matter, and neither did alone. A heap of just under 8 MiB could grow to 12, and one of just over only to 9.6. The rule that was kept removes that step.
It leaves heaps of up to 5 MiB their room, which [shortens cut-offs in a burst](bursts.md).
The short queue is for userspace mode only. On Linux a real socket's packets bypass the queue, so it serves the TCP fallback, other systems and the lab. Its cost in speed there was not measured.

## The lab's own weight

Bug fixes made the program 1.1 MB larger, and the test failed at 50.5 MB on a busy machine. Its daemon is the test's program, which was 8.7 MB larger than the shipped one.
The lab's `rpc.Server` finds methods by reflection, so the linker kept every unused method of the product and its libraries. The lab now lists its eight calls.
That took 5.7 MB off the program, and the peak went from 48.6 MB in one run to 44.1 and 44.7 in two. The shipped program gains nothing by it, and has that much more room under the test's limit.

## Passkeys and parity

WebAuthn, Reed-Solomon and their features made the shipped program 4.5 MB larger, and an idle daemon 2.3 MB. The test gave 49.4 to 52.2 MB on a busy machine, where it had given 48.4 and 48.6.
Of its 37 MB of program, 30 were resident, and no reflection was keeping dead code. The live heap had 4 MB of gVisor's buffers and 1.2 MB of batches on their way out.

| change | effect |
|---|---|
| four batches in flight for each worker that the machine can run, and not for four | half of those batches on two cores |
| the measured daemon runs a program with no tests and no checker in it | 35.0 MB of program for 37.1. The shipped one has 34.1, so the test still counts more than users pay. **Users gain nothing by it** |
| unmapping the program's pages after the start. Not chosen | it would lower the figure, and free nothing |
| one sort for all types. Tried later, below | Go's 91 copies are 0.9 MB of text, but 147 calls would change |

Together the first two gave 45.9 to 47.9 MB in six runs on a busy machine.

## Generic code, and gVisor's blocks

With enrolment, the directory and the auditor's commands, the test gave 48.2 to 49.3 MB on a busy machine. The page map showed 29 MB of the 36 MB program resident, since the kernel maps
64 KiB around each page that is used. So code that a daemon never runs costs it nearly as much as code that it does. What packages allocate as they start is about 1 MB in all, and was left alone.

| change | effect |
|---|---|
| `lists.Sort` for short lists, and decoders in `wire` and `api` that all types share | 1.5 MB less program. 77 copies of a sort became 19 |
| the IP header in a block of its own. gVisor shared it, and so copied each incoming frame once more | with the row above, 46.5 to 47.3 MB against 48.2 to 49.3, in four alternate runs each |
| blocks of 16 KiB for the rest. A write of 32 KiB had taken a block of 64 | less garbage, and no gain in the peak that stood out of the noise |
| the gate's pass on the stack, where the journal of visits had moved it to the heap | 14% less garbage, and again no clear gain in the peak |
| all of these, at a load average of 160 | 47.0 to 47.7 MB against 48.7 to 49.2, in four alternate runs each. The worst of 20 runs along the way was 48.3 |
| and a collector that gives 4 MiB of room only as far as 7 MiB. Not kept | 47.2 to 47.6 MB against 46.9 to 48.1 |

I expected the incoming blocks to matter more. When the device is short of processors, its live heap is mostly five full send buffers of 512 KiB. Smaller ones on a short path are the next thing to try, and need a measure of their cost in speed.
The cost in time of the shared sort was not measured. Keys, pointers and long lists keep Go's own.
