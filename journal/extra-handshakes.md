# Handshakes that nobody needed

The hush went when qmesh got [its own data path](data-path.md). 04b8eb7 has that code.

**Problem.** With all 499,500 pairs live, one rekey each should be 499,500 handshakes. A run with no removal made 499,774, and one with 20 removals
500,975. On a shared machine it was 505,560, and 7,970 first packets were lost. Every figure below is from a shared 32-core machine.

## The answer was early, not late

My guesses were all about lateness: repeats, both ends asking at once, a check that crossed a handshake. To find out, a scratch build recorded
every event of every pair, with the wireguard-go function that made each initiation. 278 daemons on three cores gave 750 extra handshakes on 38,503
rekeys. **All 750 came from WireGuard's retry timer, 5 s after a handshake that had completed**, in about a millisecond in those that I read. There had been one repeat in the whole run.

wireguard-go sends an initiation and then arms its retry timer. The send wakes the peer's process, which may take the sender's CPU. If the response
is consumed before the sender's thread runs again, it cancels a timer that is not yet armed. First handshakes never suffered, because one goroutine
of ours both starts them and passes their responses on. The 15 s timer for unanswered data has the same race. A removal has no part in it, except that it makes the machine busier.

| option | why not |
|---|---|
| patch wireguard-go to arm first | a fork to maintain, for two lines |
| send from another goroutine, or a moment later | it narrows the race, and the thread can still be off the CPU for longer |
| start every rekey ourselves | WireGuard also starts them from its keepalive timer and its receiver |
| **leave the stray initiation unsent** | chosen: a young session that is being answered needs no successor, whatever the timing |

An unsent initiation is retried for 90 s, and no exported call cancels that. But `SendHandshakeResponse` notes the time before it finds that there is
nothing to respond to, WireGuard makes no initiation within 5 s of that time, and a retry that is skipped is not armed again. The code calls this a hush.
It rests on the library's order of statements, so the tests in `hush_test.go` fail if a new release changes it.

| 278 daemons, 20 removals | handshakes for 38,503 rekeys | probes lost |
|---|---|---|
| before | 39,253 | 0 |
| after | 38,503 | 0 |

At 1,000 daemons the first version left 12,472 stray retries unsent, and let 164 of the other timer's through. It demanded that WireGuard had sent on the
session, which a responder may never do. That is fixed and has a test, and was not run again at that size.

## A late answer never connected at all

WireGuard's retry makes a new initiation, which voids the one being answered. With a round trip over 5 s no handshake ever completed. The same hush now keeps
one initiation alive for 15 s. Three smaller causes showed in simulated time, with round trips of up to 9 s:

- A request for a first session that arrived after the session began made another. Notes now say whether their sender has forgotten anything since.
- A responder with packets of its own started a handshake while the initiator's first packet was on its way. It now asks for that packet.
- A keepalive that was lost, or 5 s late, cost a handshake. Now it costs a check, and only silence after that costs a handshake.

## Overload fed itself

That was not enough. With 278 daemons starved on three cores, 193,000 initiations were repeated 2.2 million times, and 719,000 notes found the queue full, responses among
them. Responses now have a queue of their own and go first. A device also times its answers, by an echo so that repeats don't confuse it, and slows down when they take over a second.

Real runs were too noisy to rank the options, so 80 devices opened 3,160 tunnels in 30 s of simulated time, with every packet queuing for one processor.

| first packets lost (notes sent), by offered load | 100% | 120% | 150% |
|---|---|---|---|
| before | 0 (6,320) | 1,298 (222,383) | 2,329 (352,693) |
| one initiation for 15 s | 0 | 1,052 (85,306) | 2,160 (177,434) |
| and separate queues, and repeats that back off unless packets keep coming | 0 | 697 (27,761) | 1,993 (66,881) |
| **and slowing down by the mean of recent round trips** | 0 | 0 (7,911) | 214 (13,260) |
| by the least of the last three, with no back-off | 0 | 0 (9,033) | 724 (21,595) |

The least of three would ignore one slow peer, but it reacts too late: it failed the test with 40 devices. The mean caps each sample at twice the one before instead.
Backing off always would be simpler, but a peer that returns while packets are flowing must be reached within 2 s.

With 150 real daemons on one core, the old code lost 75% of the probes, and an early form of this 6 to 8%. Nothing helps a machine that stays short of processors for longer than
the 30 s that a packet may wait. One run of 1,000 daemons, beside other heavy work, opened as few as 440 tunnels a second of the 5,900 offered, and lost 262,039 probes
before it caught up. Whether the other work alone explains that was not established.

## A removal visited every peer

Each new roster configured every peer again, and each view swept them all. That was 2 ms a removal in each of 1,000 daemons. Only routers and phones' gateways can gain addresses,
so only they are configured now, and only barred keys are dropped at once. The sweep every 5 s finds the rest. Open TCP connections are still all judged again.

| peers in use | 100 | 1,000 | 5,000 |
|---|---|---|---|
| before | 73 µs | 690 µs | 5,500 µs |
| after | 0.9 µs | 1.1 µs | 1.2 µs |

## What was left alone

**A live tunnel** holds about 25 KiB of heap, of which 20 are wireguard-go's peer with its two queues of 1,024 slots, a constant. Its two goroutines add 8 KiB of stack.
Opening one takes 2.6 ms of CPU over both ends: X25519 is 22% and nothing else of ours stands out.

**TCP through TUN** is limited by the one goroutine that writes a peer's packets to the interface. The gate is 5% of that goroutine, which is about the gap to bare wireguard-go,
and all of our own code is about 10% of the receiver's CPU and 5% of the sender's. CPU for a GB was 6.63 s against 6.57. A quarter of that goroutine goes on checking TCP checksums
before joining segments. Skipping that might well close the gap, but it would give a fresh checksum to a segment that was damaged on a subnet behind the sender.
