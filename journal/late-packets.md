# Queues that are bounded in time

**Problem.** A starved gateway delivered packets 25 s late, and took over 12 s to clear them after the load had fallen. A socket's buffer is 14 MB, so that a fast machine can take a burst from a thousand peers.
That is 18,000 small packets, whatever the speed of the reader.

## Options

| design | verdict |
|---|---|
| a smaller buffer | no size suits both 500 and 250,000 packets a second |
| a time stamp with every datagram | a control message to copy and parse for each. Not built |
| drop whatever is late | a daemon that stood still for a second would lose what it could deliver in a millisecond. Reading a packet to drop it also costs about a tenth of serving it, so at ten times the load little would be left |
| shrink the buffer whenever packets wait 300 ms | built first. The starved gateway delivered 58%, though never much over 0.25 s late on average. It runs in bursts, and a buffer for 200 ms overflowed in each pause. Less was then served, so the buffer shrank again |
| **drop late packets only while a backlog stands, and shrink only when most are late** | built. 99% in the same test, with a [census](floods.md) that had also become cheaper |

A backlog *stands* once the reader has found the queue occupied at four looks, 100 ms apart. A pause of any length is one look. Only then does the reader ask the kernel when the last datagram came, with `SIOCGSTAMPNS`.
A queue is in order, so one answer clears everything behind it until that datagram would have been late. A calm socket costs one reading of the clock for each datagram, and ten system calls a second at most.

The queues inside the daemon use the same rule. My first version charged a sender for the packets that were dropped, and the test of a full relay caught it: the heaviest sender got 139 where its share was 450.

## Results

`BenchmarkOverload` holds a server to a tenth of a core and offers it 100,000 packets a second. Each cell is one run on a shared machine. [The spills](floods.md) are in the second build too, and they, not the bound, are what saves the nurse's packets.

| who sends | the latest packet, before | after | carried a second, before | after |
|---|---|---|---|---|
| five members | 2.8 s | 0.73 s | 9,100 | 9,800 |
| a thief | 2.2 s | 0.76 s | | |
| a stranger, from 500 ports | 26 s | 0.53 s | | |
| the server itself | 0.30 s | 0.30 s | 7,800 | 8,200 |

The calm path was timed in turn with the earlier build, three rounds each on six shared cores. The ranges overlap in every row, so this would not show a cost of under a tenth.

| median (range) | before | after |
|---|---|---|
| one TCP stream, one core at each end, Gbit/s | 4.3 (3.7 to 4.5) | 3.8 (3.8 to 4.0) |
| the same on two | 5.9 (4.2 to 6.8) | 6.2 (5.7 to 6.5) |
| 64-byte packets on one, thousands a second | 190 (169 to 219) | 180 (179 to 184) |
| the same on two | 172 (171 to 188) | 186 (175 to 235) |

`BenchmarkBound` could not tell a bounded socket from a bare one either, on a machine that was as noisy.

I first gave `flooded-server` 2% of a core, which proved to be an overload of 37 times. Its worst cut-off was 0.7 to 0.9 s in three runs, and flows stopped for seconds at a time, once for 21.
The gaps that I looked at began at removals, whose work takes such a device about a second. The scenario now has a tenth of a core and ten times the load. It **misses** its limit by 9 ms, on a stolen packet that the test's client read 67 ms after the gate had closed.

## Left as it was

The TUN interface's queue is the kernel's 500 packets, which the `outbound` row measures. It would pass a second below 500 packets a second.
A TCP connection's queue keeps its 2 s: there the link is slow and not the daemon, and one lost segment on a satellite link stalls it for over a second. Orders are never dropped for age.
