# Batching relays, the TCP fallback and userspace mode

## The problem

Our own data path moves dozens of packets in each call. The other routes still moved one: the TCP fallback copied, queued and
read each packet by itself, and gVisor made and took one segment at a time. The targets were 0.6 times direct for a relay, 2.5 Gbit/s over TCP and 1.5 in userspace.

## What each change gave

`BenchmarkPaths` on 8 cores of a machine whose load average was 90 to 250. Rates there swing by a factor of two from run to run, and processor time by
about a fifth, so the table gives CPU seconds a GB, for all the daemons on the way. Each row is one round, but for the last two, which are medians of three.

| after | direct | relayed | TCP | relayed, one leg on TCP | userspace |
|---|---|---|---|---|---|
| wireguard-go | 9.5 | 11.5 | 18.9 | 53.7 | 66.5 |
| our own data path | 4.4 | 6.6 | 30.6 | 56.5 | 53.8 |
| gVisor gives and takes frames of up to 60 KB | 5.6 | 8.6 | 32.3 | 61.2 | **24.6** |
| runs on TCP; the kernel joins datagrams in userspace mode too; a relay queues whenever two runs come close | 4.9 | 10.6 | **8.6** | **15.1** | **10.3** |
| a relay queues only when it has been sending half the time | 4.8 | **8.2** | 8.3 | 13.6 | 10.0 |
| a copying buffer of 120 KB for `--forward`, not kept | 4.6 | 8.3 | 7.7 | 13.4 | 9.6 |

The three changes of the fourth row touch different columns. The larger buffer gained less than the noise.

## The limits

A relay and the fallback leave both ends' work as it is, so the direct route is their limit. A relay adds a read and a write, and uses no cipher. TLS adds a
second pass of AES-GCM, which took 0.9 s a GB for both ends, and the stream copies each byte three more times at the sender and twice at the receiver.

In userspace mode, at 11.9 s a GB under `perf`, a quarter of the samples were in the kernel's switching and waking of threads, 18% in sending to the socket, 17% in copying to and from
the user's connection, 8% in gVisor's input, 7% in the cipher and 3% in checksums. So what is left is the hand-offs between gVisor's goroutines and ours, which only a TCP of our own would remove.

## Orders on a fast connection

An order can't overtake what has been written, so writes were held to 8 KiB. A write is now what the connection has lately carried in 2 ms, between 8 and 128 KiB.
A slow link never sees a large one. TLS makes a system call for each record of 16 KiB, so the records of one write are gathered first.

## Sharing a relay

When the reader also sends, the backlog forms in the socket, which drops whatever comes next. Each sender then gets a share in proportion to what it offers. With senders at 10,000, 2,000 and 100
packets a second through a relay that can send 1,000, one queue for all delivered 787, 201 and 10. With a queue for each, the test requires 400, 400 and 95.

Always queueing costs a copy and a wake-up: see the fourth row. So the reader sends by itself until that takes half of its time, with 4 ms of credit for bursts.
The same queue shares a TCP connection among those relayed over it, and the way into WireGuard and QUIC among peers.

It cannot share an uplink, whose queue is in a router, nor a flood that is faster than the relay can even read.

## The lab had no lanes

`reach/full-relay` showed an order delayed by 1.5 s. The lab's socket had one reader, so there an order waited behind 4 MiB of tunnel packets. It now opens the same
four sockets as the product, sorted by the same filter.

| on the shared machine | load average | median cut-off | worst |
|---|---|---|---|
| the relay's queue, one socket | 215 | 241 ms | 430 ms |
| four sockets | 135 | 115 ms | 272 ms |
| the same, later | 77 | 48 ms | 122 ms |

The load differs as much as the figures do, so they don't separate the two. With four sockets the last devices were mostly the senders of the flood, which got about two thirds of a core each.

## The records server

With 496 devices on the shared machine, `records-server-500` gave a peak of 77 MiB on wireguard-go and 46 MiB now. All were heard 2.0 s after the restart both times, so that is not processor time.
By the code it is three probes: one draws the question who sent it, the next starts a handshake, and the third arrives. In one run at a load average of 350, with one queue for all senders, light flows lost
packets and the restart took 10.5 s. That led to the fair queue into WireGuard, but I did not repeat the run at that load.

The first run with 9,806 devices came before the changes above, and the server shared 8 cores with 280 daemons. It lost 32% of the probes before any fault, held 380 MiB and took 33 s.
The server now gets a machine to itself. Reading found one floor: the table that spaces out those questions allowed 2,560 a second, and now allows 10,000.
