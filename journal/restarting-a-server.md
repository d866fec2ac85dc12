# Restarting a server of thousands

**Problem.** A server that restarted among 10,000 clients heard the last of them after 7 to 10 s, where the target is 3 s on eight cores. It used under 4 of those cores.
[The earlier entry](busy-servers.md#one-real-server) blamed one goroutine that read all the probes. That was one cause of five.

All figures for 10,000 are from `BenchmarkServer` on a quiet EPYC machine of 32 cores, eight of them the server's. Each client sends two packets a second, over 60 ms and 1% loss each way.

## The limit

| for each client | µs, on a busy Xeon |
|---|---|
| the pair's key: one X25519 multiplication, and the conversion of the peer's key | 125 |
| the handshake: five multiplications, and Noise's hashing | 420 to 490 |
| two probes and four messages under the node's lock | about 130, on one core at a time |
| ten datagrams | about 150 |

So a core restores about 1,200 clients a second, and eight take 1.0 s for 10,000. The node's lock takes 1.3 s, and is the real limit.
A silence also includes up to 0.5 s before a client's first packet, four round trips, and the wait for its next packet. **That makes about 1.3 s for the median client.**

The last client is set by loss. Eight datagrams must arrive in turn, and each loss costs one packet of the flow, which is 0.5 s. Among 10,000 one client loses three, so **the least worst case is about 2.5 s.**

## What was wrong

A trace of every datagram of the slowest clients found the first three. A count of the lock's time found the others.

| cause | rule |
|---|---|
| The question "who are you?" was rationed by a table of 1,024 slots, and skipped whenever the node was busy. Most clients waited a packet or two for it | Every source is asked, within one budget (`load.Who`, `showUnknown`) |
| Clients repeated a lost message after 1 or 2 s, to spare a server that might be behind. One lost keepalive cost 4 to 7 s, since nothing repeated it | **Only the server knows whether a message was lost or is in its queue, so it repeats.** Each packet on a lost session prompts the missing step (`Table.Recall`). It asks a source again after twice the lag that it measures |
| A client was invited only at its next packet after its proof. The server's own initiation then often crossed the client's, and both were computed | It invites at the proof (`Effects.Callers`), and then keeps to inviting |
| One reader derived all the keys. Initiations past 1,024 were dropped, and four workers took the rest | Keys are derived on all cores but one. Each member has one place in line, so repeats cost nothing. Workers are hired while there is a backlog |
| **The node's lock was free 55% of the time, while six threads waited for it.** Waking one takes longer than a probe does | While the node is busy, probes and handshakes wait in a backlog, and clerks take 24 for each turn |

## Each change's gain

Each row is three runs, in turn with the row above or with a repeat of it. The host stole processor time in several, which shows as the worst run.

| build | median silence | worst | clients over 3 s |
|---|---|---|---|
| before | 3.3, 3.7, 3.7 s | 7.4, 9.1, 10.5 s | 5,500 to 6,600 |
| the first four rules | 2.7, 2.8, 7.4 | 6.6, 6.8, 10.1 | 3,700 to 9,500 |
| and clients leave their search to a server that asks | 2.8, 2.9, 3.2 | 6.4, 6.9, 7.3 | 4,000 to 5,600 |
| and the benchmark collects its own garbage first | 2.4, 2.6, 3.2 | 5.4, 6.3, 6.4 | 2,200 to 5,400 |
| and batches | 1.8, 1.8, 2.7 | 3.0, 3.5, 5.3 | 0, 7, 4,186 |
| and a backlog for departures, at 177244d1, in turn with the first row's build (7.7 to 10.3 s) | **1.4, 1.5, 2.0** | **3.0, 3.7, 4.0** | 0, 2, 16 |

I did not time the first four rules apart at this size. With 2,500 clients on two shared cores, they took the median from 1.9 s to 1.4, and the repeated keepalive took the worst from 7.0 s to 3.1.

The median is now near the limit. **The worst still misses 3 s,** for at most 16 clients, whom I did not trace.

## Wrong guesses

- **More cores for keys would be enough.** They gained a quarter. Seven helpers only made a longer queue at the lock, and the server took only 9,000 probes a second.
- **A profile would show the limit.** It showed much time in the function that holds the lock, but most of that is sending, after the lock is released. Time spent waiting to be woken is in no profile.
- **The benchmark's clients were innocent.** They share one process, whose collector can stall them all for 0.5 s. It now collects before each event, though the gain from that is within the noise.
- **A keepalive for any packet on an unknown session is harmless.** Its receiver takes it for an acknowledgement, so a relay could have drawn them with junk while it withheld the data. Only a new session that the peer has never used gets one.
- **One backlog would do.** Readers keep it full, so every handshake that was to leave fell back to the lock. Departures now have their own.
- **The server could time its queue by first probes alone.** Once it had read them all it forgot the lag, and asked again at every packet. Answers to its challenges carry their own time, so they count too.

## A server that is short of processor time

`reach/dispatch-600` gives 600 clients a quarter of a core. A trace of its messages showed something else: **two thirds of the probes were surveys.** A late server makes every path seem slow and lossy, and a tenth of its clients each sent 100 probes to find a better one.
A client of a crowd now draws a turn, up to 0.1 s for each client away, and surveys only if it still has a reason then. Survey probes in the 4 s after a restart fell from 3,800 to 300.
The price is that a crowded server's client takes up to two minutes longer to leave a path that works badly.

A crowd is also counted as it gathers, and no longer each 5 s. With both changes, the median first packet of 600 new flows took 2.8 to 5.7 s, against 4.7 to 8.0. Those runs had a load of 60 to 170 on 32 cores, so that is no proof.

On the quiet machine the scenario's longest silence fell from 4.6, 5.6 and 7.0 s to 3.01, 3.01 and 3.55, so **it still fails its 3 s.** In a profile of the restart, handshakes took 35% of the time, reading probes and other messages 29%, data 16% and the collector 17%.

### Where its processor time went

A trace of the server's messages showed no waiting: it used its whole share until the last client was back, 0.88 s of processor time in all.
The least is about 0.58 s, or 2.3 s of its share. That is 0.17 s for six multiplications for each client, 0.11 s for 4,500 messages, 0.25 s for the data that arrives meanwhile, and 0.05 s to start.
A silence ends only with the flow's next packet, so the last client must be back by 2.5 s to pass.

Each row adds to the last, and is one or two runs of a shortened scenario, with the trace on, on six cores of a busy machine.

| change | collections | median; worst |
|---|---|---|
| before | 29 | 2.1; 4.0 s |
| **The collector counts tunnels.** It gave a large device room if that had 500 goroutines, and a tunnel has had none since the new data path. So the server kept a small device's 20% | 14 | 2.0; 3.01 s |
| A pair's key is derived with CIRCL, whose multiplication takes 50 µs for the standard library's 78 | | worst 2.5 and 3.01 s |
| The server's first answer tells of the crowd, which saves one datagram for each client | 14 | 1.5; 2.5 s |

The whole scenario then gave 3.008 and 3.006 s on those cores, **so it still fails there, by one packet.** The last two rows gain about 3% each by arithmetic, which is within the noise.
In turn on 22 cores of another machine, whose host was busy in the first two rounds, it gave 5.0, 3.5 and 3.5 s before, and 3.5, 5.0 and 3.0 s after. Only the last passed, so **that shows no gain in the worst case.**

## Thousands of clients on one core

Among 30,000 daemons, a server with one core restarted under 3,000 clients that each sent one packet a second. Half were silent for over 3.1 s, and the last for 7 s. It got three quarters of its core, and its clients' data takes 0.4 of one in calm.
I repeated that with 500 real clients and an eighth of a core, or a twelfth, and counted the server's messages by kind.

**With a twelfth, it handled 11,900 messages where 4,500 would do.** Clients took its lateness for loss. They probed it, checked their sessions and repeated their initiations, and the server invited again those whose answers lay in its own socket.

| change | messages | median; last, with a twelfth |
|---|---|---|
| **A client sends its last packet again on the new session,** so its silence no longer lasts until its next. It does so only if that packet left after the server started, so none arrives twice | 11,900 | 5.7; 10.3 s |
| **A recalled client waits.** It does not probe for 4 s, repeats its initiation only when asked or after 4 s, and sends no check meanwhile. The server asks again only after twice its own round trip | 7,100 | 4.9; 7.3 s |
| The server's invitation no longer counts as a reply, which had made clients stop expecting acknowledgements, and probe | 6,600 | 4.7; 10.6 s |

Each is one run, and adds to the row above. Because of that 10.6 s, the server now asks again within 1 s once no work waits, which I did not time alone. Nor did I time the first row against its parent.

**The gain in time is small, and within the noise of these machines.** Each cell is three runs in turn, as the median and the last silence in seconds.

| server | 9ee9c0cb | 7342cc2d | after |
|---|---|---|---|
| 500 clients, an eighth of a core, on five cores of a busy machine | 3.2; 5.1, 4.4; 7.0, 3.6; 5.1 | 4.2; 6.1, 3.4; 6.1, 3.2; 6.0 | 3.4; 6.0, 3.1; 5.6, 3.1; 6.0 |
| the same on 32 cores, whose host took much of them in five runs of six | | 4.4; 8.0, 2.9; 5.0, 6.7; 9.9 | 5.2; 8.5, 2.3; 4.0, 3.6; 6.0 |
| there, with a twelfth | | 10.1; 10.8, 6.3; 14.6, 9.9; 9.9 | 9.3; 14.7, 5.5; 7.2, 8.1; 14.5 |
| there, the restart of `reach/dispatch-600` | | 3.2; 5.5, 1.5; 2.5, 2.7; 4.5 | 2.2; 4.0, 1.5; 2.5, 2.1; 3.8 |

With a twelfth, the end of the run cut the longest silences short in two of the earlier build's runs. Among 100,000 daemons, the server of 3,000 was still busy for over 4 s, and the last roamer was silent for 9.3 s.

**The target is still missed.** A client costs about 0.6 ms: 0.28 for six multiplications and their hashing, and the rest for nine datagrams. So 3,000 take 1.8 s of a whole core, beside their data and the start, and by that sum 3 s allows about 2,000 for each core.
The pair's key and the handshake use different keys, so they can share no multiplication. Keeping both results on disk would save about a sixth.

**Costs.** A daemon keeps one unanswered packet for each sparse flow. A crowded server's client leaves a path up to 4 s later if that fails just after the server has asked who it is, or has been late several times.

**A mistake.** I first put the server's uptime in every handshake. Release 66a9f5b0 refuses a field that it does not know, so it could open no tunnel to a daemon that had just started. The field now goes only to a peer that offers to read it.

## A gateway that was down for long

Among 30,000 daemons, laptops took 11 to 13 s to reach their gateway after its restart. Their sessions had ended meanwhile, so they sent no data that it could answer, and only a handshake in each turn of up to 12 s.
Their search, which the gateway's first beacon would have ended, was given up after 8 s with nothing sent. The search and the held handshake now outlast the turn.
With the gateway down for 100 s, the longest silence fell from 11.3 s among 110 laptops to under 2.5 s among 90, in one run each.

## Options

| option | why not |
|---|---|
| Save the pairs' keys and sessions across a restart | It puts session keys on disk, and a reused counter after a power cut would break the cipher. The pairs' keys alone are a seventh of the work |
| Have the client start a handshake when it is asked who it is | Anyone can forge the question, and a change of address would cost 10,000 handshakes |
| Split the node by peer | Relays, budgets and the directory are shared. Decoding probes outside the lock is the next step, and would save a quarter of its time |
