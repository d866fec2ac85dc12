# An order on a machine with no processor to spare

## The problem

Among 30,000 and 100,000 daemons, the last devices in calm were all on machines that had lost half their time to their hosts. An order takes 0.2 ms to obey, and there it lay unread for 0.3 to 2.7 s.

`experiments/crowded-cores` makes such a machine. It has 120 daemons on two cores, of which a real-time loop takes two thirds, and a removal every 2 s. About 200 threads then wait for each core, and each gets 2 ms in a second.
The limit is 120 checks of 0.3 ms on the 0.7 cores that are left, and 55 ms of light: about 0.1 s.

The bench ran beside other people's compilers, and it is just past saturation. So the same build varies threefold between runs. Only two runs that stood side by side can be compared, and most rows below are one such pair.

## What did not work

These rows are from a harsher form, with a removal each second. Unchanged, it gave a half of 0.4 s, a 90% of 1.8 s and a last of 9 s.

| option | half; 90%; last, in seconds | why |
|---|---|---|
| the reader and the sender of orders on their own threads, with a short slice (`one-thread.patch`) | 0.6; 3.7; 10 | I expected most from this, since it needs no privilege. But a thread here runs for 60 µs at a time, so no slice ever ends. Only weight counts |
| the same, with eight of Go's processors | 1.7; 4.3; 9 | more threads to wait behind |
| a short slice for every thread | 0.6; 2.4; 9 | as in the first row |
| one thread for each daemon | 0.6; 2.4; 11 | |
| those two threads at a niceness of -15, with eight processors and `GOGC=100` | 0.3; 1.8; 7 | They wait for the threads that hold a processor, a lock or the collector's pause |
| the same at -19, with no collector at all | 0.08; 0.2; 2.8 | No daemon can run so. It showed that the waits are inside the process |

**So one thread of high priority is not enough in Go.** A thread that has been woken holds one of Go's processors before the kernel has run it.

## The choice

The thread that reads orders sleeps in the kernel. As it wakes, it sets every thread of its process to a niceness of -11. It sets them back once the order has been passed on. An order that comes by link or by TCP is passed on in the same way, but is not read any sooner.

It must do this before it asks the runtime for a processor, since that is the wait. So it uses two of the runtime's functions by `go:linkname`, as gVisor does, and raw system calls between them. Go has promised to keep those two. Nothing else in the project does this, and the tests run it under the race detector.

| half; 90%; last, in seconds | without | with |
|---|---|---|
| the same build, on three seeds | 0.29; 1.08; 4.1 | 0.16; 0.71; 1.8 |
| | 0.15; 0.54; 3.5 | 0.08; 0.33; 1.6 |
| | 0.09; 0.37; 1.4 | 0.09; 0.32; 1.0 |
| 9ee9c0cb against this tree, on the same seeds | 0.49; 1.74; 7.6 | 0.29; 1.24; 2.4 |
| | 0.51; 1.24; 3.9 | 0.26; 0.58; 1.3 |
| | 0.27; 1.00; 4.1 | 0.14; 0.60; 1.5 |

Among 30,000, with the first form of it and other changes, the last device of a calm removal came at 0.65 to 1.16 s. It had been 0.6 to 2.9 s, on better hosts.

**A flood cannot use it to starve the machine.** The process may be ahead for a tenth of one core's time, and save up 20 ms. Past that even the reader has the usual priority, so an order is no worse off than it was. One datagram is charged at most 10 ms, so a daemon that is busy on many cores can be ahead for somewhat more.

**What the lab has that a real daemon may lack.** The code is the same, but the lab runs as root. The packaged service gets the right by `LimitNICE`, which raised its exposure by `systemd-analyze` from 2.0 to 2.1. A daemon without that right, one that was started with `nice`, and any on Windows or macOS work as before.
And the lab's crowd is other daemons. On a real machine it is other programs, against which I have not timed it.

**It costs** 3 to 9% of a laptop's processor time during removals, in two pairs of runs, and one more thread.

**It slows `cutoff --daemons 1000`,** where no other work competes and 31 daemons on each core each pay for the raising. On 32 quiet cores the median was 39.9 and 41.0 ms, against 34.8 without it. With a busy host it was 52.7 against 39.9, and one run without it did not end in time. A real device pays once, about 0.2 ms. Raising only on a busy machine might win that back, and was not built.

Most figures here are from a niceness of -10, before [an operator's was left alone](bugs/a-datagram-undoes-a-renice.md).

### Wrong turns

| what I did | what happened |
|---|---|
| The reader looked every millisecond whether the order had been passed on. | That looking kept half of all daemons ahead at any moment, and the gain was gone. The sender now wakes it |
| New threads did not inherit the priority, so that no tool would. | A new thread at the usual priority held a processor for seconds. Threads inherit it now, and a tool is set back as it starts |
| The niceness was -20, and 200 ms could be saved up. | On the bench the last came at 1.3 and 1.4 s, against 1.7 and 2.0 s at -10. But among 30,000 the lab lost 460 heartbeats, where it had lost none: hundreds of daemons starved everything else |
| Each turn was charged in full. | Among 100,000, daemons that were entries behind still took 12 s on the worst machine. One long turn puts a daemon in debt, and it then waits at the usual priority even to go ahead again. In one pair on the bench, with a removal of 300, one daemon ran out and the last bar came at 8.4 s. With the charge capped none did, and it came at 1.7 s. That this was the cause among 100,000 is a guess |

## A restart

A gateway that loads 100,000 members is deaf meanwhile. So a device that has run before, and whose database has 8 MiB, is ahead from its start until 2 s after it is online. No allowance holds then.
With 70% of the bench's cores taken, four gateways took 3.0, 4.8, 6.3 and 15.3 s from opening their state to being ready. With this they took 1.8 to 1.9 s. That is one pair of runs.

A first start is left out, since 500 daemons that all went ahead would only starve the lab. Hearing orders before the members are loaded was not built: the port needs them to know a sender.
Loading now makes half as many allocations. That saved 14, 11 and 0% of its time in three pairs of runs.

## What still stands in the way

- **Other work goes ahead with the order.** If both of Go's processors are busy, the reader waits until they run out of work. One turn in about fifteen used 5 to 18 ms, and those set the bench's last bars. With four processors the last came at 2.5 and 3.0 s, against 6.2 and 1.9 s, and a laptop cost 6% more.
- **A thread that is being made just as the others are lowered** stays ahead until the next order.
- **The 15 ms before `main`.** Go's start and the packages' own have the usual priority. On the bench they took 0.4 to 9 s.
- **A core that the host has taken.** Among 30,000, many daemons of one machine stalled together for 0.4 to 0.7 s, some in the middle of a signature. No priority helps a thread whose virtual core is not running. I have not proved that this is the cause.
