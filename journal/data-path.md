# Our own WireGuard data path

## The problem

On wireguard-go's device, qmesh carried 0.9 times what bare wireguard-go did, and a server with 230 busy clients grew to hundreds of MiB. A packet crossed
several goroutines, each queued packet pinned 64 KiB, and we steered the device [by side effects](extra-handshakes.md) while repeating its indexes and retries.
"The loop" below is a throwaway tunnel with one static key, AES-GCM, offloads and no rules, in which one thread takes a batch from read to write. It shows what is possible.

Every machine here was virtual and shared. Identical programs differed by up to a quarter between rounds, so trust only large differences.

## The roofline

Nanoseconds for one packet of 1,280 bytes, in a batch of 49. The kernel's steps were timed by a separate program, with slightly larger packets. Ours come
from the benchmarks in the packages `wg` and `offload`.

| sender | ns | receiver | ns |
|---|---|---|---|
| read the TUN interface | 52 | receive a joined run | 55 |
| cut, copy and sum | 98 | open with AES-GCM (ChaCha20-Poly1305: 682) | 402 |
| seal with AES-GCM (ChaCha20-Poly1305: 721) | 411 | check sums and join | 64 |
| one segmented send | 135 | write to the TUN interface | 110 |
| all | 696 | all | 631 |

That is 1.1 CPU seconds a GB for both ends, or 14 Gbit/s on a core. Without offloads one send alone takes 3,500 ns, and `sendmmsg` barely helps.
Nothing reaches those sums in a real transfer: the loop needs 2.5 s a GB, and we 2.9. The steps leave out TCP itself, which the kernel runs inside our write, and
waking other threads. The cipher also took about 1,400 ns for both ends in the profile, against 813 by itself. I suspect cold caches and shared cores, and did not find out.

On one core the profile is now 46% cipher, 6% offloads and 4% the gate. Most of the rest is the kernel, spread thinly.

## The small changes, each by itself

One TCP stream, one core at each end, medians of five rounds of `BenchmarkTUN` in one run. The fork's two patches are in
[experiments/wireguard-go-fork](../experiments/wireguard-go-fork). I measured them after writing the new path, and so they checked the choice and did not guide it.

| | Gbit/s (range) | CPU s/GB | peak MiB |
|---|---|---|---|
| on wireguard-go's device, at 04b8eb7 | 2.4 (2.2 to 2.8) | 5.9 | 89 |
| with an MTU of 1,420 | 2.9 (2.7 to 3.0) | 5.0 | 77 |
| on a fork with 640 buffers | 2.7 (2.4 to 3.0) | 5.4 | 56 |
| on a fork with a hook for AES-GCM | 2.7 (2.6 to 3.5) | 5.0 | 95 |
| bare wireguard-go, MTU 1,420 | 2.9 (2.2 to 3.4) | 4.9 | 101 |
| **our own path** | 4.9 (4.4 to 6.4) | 2.9 | 29 |
| the same with ChaCha20-Poly1305 | 3.9 (3.7 to 4.2) | 3.9 | 29 |
| the same, letting TCP make frames of any size | 4.6 (3.8 to 4.9) | 3.3 | 29 |
| the same with an MTU of 1,420 | 5.3 (4.4 to 7.7) | 2.9 | 29 |
| the loop, MTU 1,420 | 5.5 (5.0 to 8.4) | 2.5 | 3 |

No small change gained more than a fifth. Hooks for the handshake would have removed the steering and gained no speed, so I did not build them.
The default MTU stays at 1,280: the larger one's gain is within the noise, and on a path that is too small for it every full packet would travel in two pieces.

The price of our own path is code. The tunnel's package and the three new ones have about 4,450 lines, against 3,650, and we now answer for WireGuard's timers.
It has no cryptographic primitive of its own, and is tested against unmodified wireguard-go and both releases.

## What each later step gave

- **Offloads of our own.** wireguard-go's `tun` package joins packets by copying them into 64 KiB buffers, and reads one small packet at a time. Ours writes a list of pieces.
  It still checks every inner checksum before joining, which the loop skips: a gateway may forward a damaged packet, and the kernel trusts a joined one.
- **Frames that fit one send.** TCP makes frames of up to 53 packets, and a segmented send holds 49, so each left a remainder. Setting the interface's `gso_max_segs` saves about a tenth (above).
- **Checksums with AVX2, and headers compared by the word.** Joining fell from 121 to 72 ns a packet, and cutting from 119 to 83, side by side. gVisor's sum had been 7.6% of the profile.
- **No allocation for a batch,** and one piece for the kernel in place of 49. I did not measure this by itself.
- **X25519 from CIRCL.** `x/crypto` derives the public key again for each secret, at 83 µs against 29. With that, a responder makes five multiplications.
- **A packet on an unknown session starts a handshake.** Before, a client's check left only with its first repeat, so its connection waited for TCP's second. After a server's restart
  the median wait of 230 clients fell from 3.0 s to 1.3, and the worst from 7.0 to 1.3. The first SYN is still lost.

## Several cores

Workers take turns to read, seal or open side by side, and write in order. A helper is called only after four batches in a row were found waiting. One round each, in Gbit/s:

| | one stream, two cores | one stream, eight | four streams, eight |
|---|---|---|---|
| one worker | 5.2 | 4.0 | 4.6 |
| one order for all batches, and a new goroutine for each helper (9241b25) | 6.2 | 5.5 | 6.1 |
| an order for each flow, and helpers that rest | 6.9 | 5.9 | 5.5 |
| **and spinning through another's read** | 7.4 | 7.0 | 11.5 |
| the loop, with four queues and four ports on eight cores | 6.9 | 7.4 | 19.1 |

I had guessed that one order would do up to 20 Gbit/s. But the ordered write was a quarter of the profile at each end, since it runs the kernel's TCP. And a helper that
gave up whenever another was reading spent its time being woken: the scheduler was a fifth of the profile. The order for each flow gained nothing for four streams until that was mended.

Several TUN queues and sockets, as in the loop, would wake fewer threads. I did not build that: a pair has one port at each end, so the kernel can't spread what arrives, and one stream would gain nothing.

## Giving way

Go asks the kernel about sockets only when nothing can run, or every 10 ms. So on one core a busy worker kept a removal order unread, for 411 batches of 50 µs in
`TestABusyWorkerLetsOthersReadOnOneCore`, and `runtime.Gosched` is no cure. A worker now waits on an eventfd that is already ready, every 300 µs, and the test holds the wait under 30 batches.
It may cost a few per cent: 5.0 Gbit/s against 5.2, within the noise.

I had hoped that it would also cut a ping's delay beside a transfer. It did not (7.1 ms against 6.3). TCP keeps about 3 MB in flight, and the ping queues behind that.
A queue for each flow would be the cure, and was not tried.

## Choosing the cipher

The offer had to be authenticated, and harmless to releases that take only an initiation of WireGuard's own size. WireGuard rounds its encrypted timestamp down to 17 ms, which leaves three bytes
free. Only a responder that has seen the offer makes its response a byte longer, so no earlier release meets one.

## Two faults that the tests found

- A peer could be dropped as idle between being looked up and being given a packet, which lost the packet. A peer that was lately looked up now stays.
- flynn/noise does not restore its state after an error in X25519, so a forged response with a point of low order would have spoiled the true one. That was found by reading, and has a test.

## What still limits it

[Performance](figures.md#the-data-path) has the figures, and the targets that they miss.

- **One stream** is at 0.8 to 0.9 times the loop, which has a larger MTU, no gate, no guards in the kernel's filter and no checks of checksums. Go's AES-GCM takes twice as long as one on
  512-bit vectors, which we would have to write ourselves.
- **Four streams** pay for waking and spinning, and share one reader at each end.
- **Small packets** are the kernel's work: the cipher was 6% of that profile. The largest entry was the packet filter, but this kernel's symbols were unreliable.
- **Real segmentation** on veth is done in software, inside the sender's ordered step. We did not run on a card that segments.
- **Handshakes** are mostly the five multiplications. One of them could be kept for each peer, but that would not help after a restart, when it matters.
