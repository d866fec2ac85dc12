# A server of thousands

**Problem.** Among 30,000 real daemons, flows into two busy servers fell silent for 3 to 17 s about 7,600 times. Clients took a late server for a broken path, and their searches kept it late.
A study of 300 clients, each sending two packets a second with no reply, counted why:

- In calm, each client's probes and session checks cost the server 3.4 datagrams a second beyond its two of data.
- After 160 ms with no answer, each round of a search swept four relays. All four lead to the same queue.
- The server answered each relayed probe with two challenges and a punch. A stall of 1 s raised its probes from 380 a second to 8,400.
- 265 of the 300 rekeyed within the same 2 s.

## What was built

| rule | where |
|---|---|
| **The receiver acknowledges a flow** that it does not reply to, with a keepalive every 0.75 s or more. The sender then asks nothing until one is overdue | `session.owesAck`, `search/acks.go` |
| Only the tunnel can tell a keepalive from a forgery or a replay, so it tells the routes. Such a keepalive also ends a search on a direct path, since the server was only late | `Node.Acknowledged` |
| **A server with 128 far tunnels says that it is crowded.** Its clients then probe their path first, try one relay in a round, ask for no punch at first, and double their waits | `planRound` |
| They time their own path again before they scout others, and resend nothing to a server that answers on the old path | `survey`, `Searcher.Found` |
| They repeat a question once in 0.2 ms for each client, but in no less than 1 s and no more than 2 | `Crowd.FarTurn` |
| The server challenges and punches once a second for each client, however many relayed probes come | `Node.onlyAnswers` |
| A device that may have a crowd does not search for a peer that is already calling it, and invites those for whom it has no room to start a handshake | `planRound`, `consumeCheck` |
| **A relay is checked once for all its flows,** and they all take their spare ways when it is silent | `search/relays.go` |
| Each pair of daemons rekeys up to 30 s early, by its keys | `session.earliness` |

The sixth release reads the size of a crowd and ignores it beyond the LAN. It takes an acknowledgement for an ordinary keepalive, which spares its questions too. It sends none, so a handshake's features say who does.

## Each change's gain

These are from `TestAServerThatIsNearlyFullReturnsToCalm`, in the simulator, with one seed. 160 clients have a server that data and one more datagram a second keep 60% busy. It has one queue, and no sessions.
Each cell is the worst silence in the 15 s after the event, and the server's datagrams beyond data for each client and second. A silence includes the half second between two packets.

| rules | calm | a stall of 1 s | new addresses | a restart | calm again after 15 s |
|---|---|---|---|---|---|
| none | 2.8 s; 5.1 | 2.6; 3.3 | 9.1; 4.5 | 18.3; 6.4 | never |
| only the server's limit | 1.5; 2.7 | 5.9; 4.8 | 9.8; 4.0 | 15.3; 5.0 | no |
| only the gentle search | 1.5; 2.6 | 2.8; 3.1 | 8.8; 3.9 | 6.0; 3.1 | yes |
| only acknowledgements | 1.5; 1.9 | **7.2; 9.9** | 10.3; 7.1 | 25.8; 3.9 | no |
| those two | 1.5; 1.5 | 2.0; 1.8 | 5.1; 2.4 | 4.6; 2.1 | yes |
| and the server's limit | 1.5; 1.5 | 2.0; 1.7 | 5.9; 2.4 | 4.6; 2.0 | yes |
| and timing before scouting | 1.5; 1.5 | 2.0; 1.6 | 5.2; 2.4 | 4.5; 1.9 | yes |
| none, with 640 clients | 1.5; 2.8 | 7.3; 5.1 | 11.2; 4.4 | 13.0; 5.5 | mostly |
| all, with 640 clients | 1.5; 1.5 | 2.0; 1.5 | 6.8; 2.2 | 5.8; 2.1 | yes |

**Acknowledgements alone make a stall worse,** since a missed one counts as a failed first round, and the sweep begins at once. The server's limit adds nothing beside the gentle search, and stays for clients of the sixth release.
A server that is 60% busy cannot be back in 3 s: a new address costs five datagrams, and it has 2 a second to spare, less its acknowledgements. At 30% no event's silence passes 2.1 s.
The price is a slower move for a client whose direct path really fails: 2.1 to 2.5 s, against 1.6 s without acknowledgements.

## One real server

`BenchmarkServer` in `e2e/servers` has a real port, routes, sessions and gate in a process of their own, and all the clients in another. It has no log, links or TUN device.
Every figure is one run, while other work kept over 100 threads runnable on the 32 cores. So trust the counts, and take the times as upper bounds.

| build and size | calm: cores; datagrams beyond data | worst silence: a stall | new addresses | a restart: median; worst |
|---|---|---|---|---|
| before, 2,000 on one core | 0.36; 6.2, and already in a storm | 3.1 s | 3.9 s | 4.4; 7.2 s |
| all but the turn, 2,000 on one core | 0.19; 1.35 | 1.5 s | 1.5 s | 2.5; 4.8 s |
| the same, 10,000 on eight | 0.73; 1.1 | 2.6 s | 5.2 s | 10.9; 12.3 s |
| with the turn, 10,000 on eight | 0.81; 1.5 | 2.5 s | 1.9 s | **3.9; 9.3 s** |

**The restart misses 3 s.** Two more runs gave 4.8; 9.5 s and, when the server got only one core, 11.8; 14 s. In the first, the server used under 3 of its 8 cores. One goroutine reads all probes and another all handshakes, and each derives a pair's key as it goes. They took 6.7 s of processor time between them, of which the keys were 1.0 s and sending 2.7 s.
So they got through about 12,000 probes a second, while 27,000 came in the first second, and each client's answer to its challenge waited behind those. [A later entry](restarting-a-server.md) found four more causes, and mends them.

**A shorter queue for probes was not taken.** With a patience of 1 s in place of 8, one run left nearly every client silent for all 10 s. So did the next run with 8 s, on a machine that was as full, so that proves nothing.
But a client's answer shares the queue with its questions, and is the one probe that nobody repeats. An earlier patience of 2 s had been lengthened for that reason. Sending fewer probes shortens the queue without losing answers.

## Whole daemons

`reach/dispatch-600` gives a server of 600 a quarter of a core. The study found it silent for 9.5 to 16 s after a restart. It now takes 5.0 s, and so **misses** its 3 s, while new addresses and a cut path take 1.0 s.
The turn was at first only 0.12 s at that size, and a server with no endpoint still searched for its callers. Mending both moved the median client from 2.6 s to 2.3 and the ninth in ten from 4.6 s to 3.5, but not the last. In the simulator it took the restart from 4.5 s to 3.4.
By arithmetic, 600 handshakes and their datagrams take over half a second of a core. That is 3 s of what this server has to spare, so the rest must come from cheaper handshakes.

## A relay that dies

A flow's packet starts a check of its first relay. Anything that comes by that relay ends it, so a relay with many flows is never probed, and an idle device sends nothing.
After 0.6 s of silence the relay is probed, twice if that takes under 0.3 s. Then every flow through it copies its packets to its spare ways, resends the last, and searches.

| `TestFlowsLeaveADeadRelayTogether`: the worst gap, less the flow's own 0.5 s | on land | by satellite |
|---|---|---|
| before | 1.5 s | 3.3 s |
| with acknowledgements | 1.0 s | 3.3 s |
| with the check too | 1.0 s | 2.0 s |

When the best hubs of 140 simulated sites died, in three seeds, gaps of over 2 s went from 16 of 651 flows to 5, and the longest from 3.0 s to 2.6. Other changes lay between those builds. Over 300 small seeds of every fault, the check added 3% to the probes and took the worst gap from 4.1 s to 3.3.

| wrong guess | what happened | fix |
|---|---|---|
| Replies come back by the relay that the flow leaves by | They often take another, so a sound relay was probed every 0.8 s | a relay that answers while it is bypassed is left alone for 10 s |
| So any reply can answer for the relay | The other end's copies, by its spare ways, then hid the death, and one gap was 4.4 s | only that proved relay is excused |
| Silence means the same on any path | On a lossy TCP connection it is a retransmission, and one site's calm probes doubled | a connection is not checked, nor is a hub that says it is congested, nor for 10 s a relay that was only late |

So flows that reach their relay by TCP, or whose second relay dies, move no sooner than [before](spare-ways.md).

## Other things that went wrong

- At first any answer to a probe made the sender stop expecting acknowledgements. It then probed at its old pace, and each late answer did the same again. After new addresses a client sent 15 probes, and it now sends 5.
- Only a later packet noticed that an acknowledgement was overdue. A model then found that a flow of one packet in 0.7 s took 2.8 s to leave a cut path, against 1.4 s before. A sparse flow now sets a timer.
- Keepalives carry no time, so an estimate of the round trip that a stall had raised stayed high. Each acknowledgement now pulls it towards the last answer's.
- I first drew each session's time to rekey at random. A test that counts the messages of two runs then differed, and a pair's keys serve as well. Rekeys cost 14% more, and 60 sessions that began together now have at most 10 in a second.

## Options

| option | why not |
|---|---|
| Guess lateness from a public address | A server with no endpoint is not known to be public for 15 minutes, and most public devices are not busy |
| Let the routes see keepalives for themselves | Anyone who can forge the server's address could then end a search |
| Pace far clients as a LAN's crowd is paced | A failed path would go unnoticed for 12 s |
| Acknowledge by a timer | A timer for each flow wakes the server 10,000 times a second. The data's arrival is a clock already |
