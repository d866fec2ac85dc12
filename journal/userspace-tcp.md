# Loss recovery in the userspace stack

Bulk transfers in the rural scenario sometimes stalled. Random loss on an unlimited link showed no difference between gVisor's
options, so at first the defaults stayed. The stall needs a queue that slow start overflows. With one, in memory, 12 transfers
of 25 s each gave these rates in Mbit/s, as slowest / median:

| link | default (Reno, RACK) | no RACK | CUBIC | CUBIC, no RACK | no SACK |
|---|---|---|---|---|---|
| 2 Mbit/s, 50 ms, no loss | 0.71 / 1.76 | 1.56 / 1.70 | 1.80 / 1.80 | 1.80 / 1.80 | 0.83 / 0.84 |
| 2 Mbit/s, 50 ms, 1% | 1.18 / 1.70 | 1.58 / 1.65 | 1.35 / 1.45 | 1.42 / 1.53 | 1.03 / 1.24 |
| 5 Mbit/s, 120 ms, 0.5% | 0.26 / 3.31 | 2.76 / 3.25 | 0.77 / 1.39 | 1.10 / 1.31 | 0.89 / 1.79 |
| 3 Mbit/s, 620 ms, 0.2% | 1.02 / 1.71 | 1.05 / 1.58 | 0.57 / 0.70 | 0.54 / 1.18 | 0.29 / 0.69 |

Reno without RACK has the best worst case on every lossy link, so that is the choice. Its longest pause is longer: 2.4 s against 1.5 s.

**That was not the end of it.** A later rural run still timed out two writes after 20 s. With the sender's state logged there were two causes:

- gVisor wakes a writer only when half its buffer is free. On a simulated satellite link the reader never waited more than 3.6 s, while the
  writer was blocked for up to 16.9 s. A blocked writer now looks for room every 200 ms, which brought that to 7.2 s.
- Without RACK a lost repair costs a timeout, which on that link began at 6 s and then doubled. It is now capped at 3 s, with
  enough retries that a connection still outlasts an outage of 15 minutes.

Three seeds of the rural scenario then passed, and the longest that any write was blocked was 7 s.

## Long paths

A gateway in userspace mode carried 5 Mbit/s over a link of 25 Mbit/s and 600 ms. Its buffers were 512 KiB, and gVisor offers half of one as its window.

Large fixed buffers were not tried. By gVisor's code, Reno would double its window until the queue overflowed, its scoreboard holds only 100 ranges, and after two losses it would regain one packet in each round trip, of 1,500.
So the send buffer is the window: it grows by half in each round trip while nothing queues, and is then 1.2 times what a round trip carries. Paths under 30 ms keep the small send buffers. The receive buffer [grows with what is read](#a-budget-for-buffers).

| Mbit/s over 20 s, after 10 s, one run each | on TUN | userspace |
|---|---|---|
| the gateway sends | 17.2 | 22.3 |
| the gateway receives | 16.6 | 16.2 |

The kernel used BBR with its default buffers. Random loss on such a link still slows Reno far more than BBR.

## A budget for buffers

[One member's stalled uploads could take gigabytes](bugs/stalled-uploads-grow-a-userspace-daemon.md). Two earlier attempts cut windows by the count of connections, or after promising them. The rule now is that no window is promised unless a budget holds it.

Each buffer starts at 32 KiB. The rest is lent from 128 MiB for each peer's address and 256 MiB in all, with one such budget for each direction.
A receive buffer grows to 16 times what the program reads in a round trip, up to 512 KiB, and beyond that to 6 times once it has carried 128 KiB. It is repaid only when the connection closes. A send buffer promises nothing, so one that has emptied is taken back when the budget is short.

What went wrong on the way:

- gVisor's adapter tunes the receive buffer on every read, on any path, which took it past the budget. It tunes the send buffer too, and reset ours to its maximum, which cut a near upload from 190 to 20 Mbit/s. Both tunings are now off.
- That second tuning had been undoing the sharing of one send buffer among writers. Without it an upload at 10 ms was 15% slower, so a writer's share is now at least twice its congestion window.
- With 64 MiB, of which a connection could take a quarter of what was left, about 135 connections that had each carried 32 KiB and fallen idle would have spent the budget. A pool of database connections does that. With 128 MiB and a 64th for the first 512 KiB, 300 such connections still took a satellite upload from 12.7 s to 17 s. A tester found 1,000 of them taking 1 MiB at 100 ms from 0.9 s to 10.6 s. So a connection now takes a 256th, and only a sustained one a quarter. That upload takes 2.9 s.

These are three runs each on three cores of a busy machine. The first three rows are from real daemons, with 70 idle connections. The rest are `BenchmarkUploads`, at 200 Mbit/s beside 300 connections that have fallen idle.

| | before | after |
|---|---|---|
| peak memory with 1,000 stalled uploads, MiB | 959, 980, 982 | 254, 255, 254 |
| an upload on a LAN, Mbit/s | 2,357, 2,435, 2,780 | 2,870, 2,658, 2,307 |
| the same peer's upload beside its 1,000 stalled ones, Mbit/s | 1,900, 1,804, 1,774 | 1,385, 1,462, 1,480 |
| 1 MiB at 100 ms, s | 0.89, 0.87, 0.90 | 0.99, 0.89, 0.99 |
| 32 MiB at 100 ms, s | 2.9, 3.4, 3.6 | 2.7, 2.7, 2.7 |
| 32 MiB at 600 ms, s | 12.6, 12.8, 12.7 | 13.8, 13.3, 12.7 |

A connection is not refused once the budget is spent, since a port already limits their number. It keeps a window of 16 KiB, which is about 1.3 Mbit/s at 100 ms. An idle connection keeps what it was promised, so thousands of them can spend the budget too.
That is the cost. It falls on the peer that spent its budget, unless two have spent theirs.

## Memory for a UDP flow

Each flow held two buffers of 64 KiB while it waited, and 4,000 small queries grew a gateway by 100 MiB. A flow now waits with none, and borrows one for each datagram. The same queries grow it by 30 MiB, for the 1,024 flows that it keeps.
That costs one more system call for each datagram. On Windows the machine's own side of a flow still holds its buffer.
