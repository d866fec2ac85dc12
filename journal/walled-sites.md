# Sites that pass only TCP, while hubs are late

**Problem.** [Among 100,000 daemons](where-the-time-goes.md), three of the twelve wide hubs died. The ten longest silences, of 23 to 35 s, all came from sites that pass only TCP 443.
A tenth of those sites' flows were silent for 15 s, against about 4 s elsewhere.

## The evidence

- **The silences began 6 to 16 s after the deaths,** so those flows had outlived them.
- **Deaths alone do not do it.** The simulator has six such sites among eight wide hubs and sixteen thin ones, and kills three wide ones. Of 960 flows in 40 seeds, half were silent for 1.0 s, a tenth for 1.6 to 2.0 s, and three for 4.1 s. Those times include a flow's own half second.
- **Every surviving hub had used all its 2,048 TCP places.** In each of eight profiles, 0.5 to 2.9 s went to looking for a connection to close, which happens only when none is free. The walled sites had about 2,500 devices in all, and need a few hundred connections among twelve hubs. So the rest were from callers that had UDP, and had found the hub late.
- One hub grew from 260 to 710 MiB between 2 and 18 s after the deaths, which is when the silences began.

## The causes

I found these by reading the code that those facts point to. The run kept no trace of a walled flow.

1. **Tunnels waited behind control traffic, which waited behind the crowd.** All connections [shared one turn](bugs/unread-callers-bury-a-hub-in-connections.md) at the routes. Tunnels' packets needed no turn, but a connection is read in order. So each check on a site's connection stopped its tunnels until 2,000 others had had theirs.
2. **A full hub refused the only callers that needed it.** A member's connection was never closed for another, and stayed for 90 s after its last use. A new dial could push out only others that were still opening, and first those from an address with several, as a walled site's are.
3. **Callers that had UDP dialled after two timeouts,** or half a second. A crowded hub's limit on dials only put each off by 1 s.

## The rules

| rule | test, and how it failed before |
|---|---|
| **A connection's reader never waits for the routes.** It passes tunnels and removals on, and leaves the rest in a fair line. Members that the hub has not lately heard by UDP have a line of their own, and so do strangers | `TestACrowdOnTCPHoldsUpNeitherTunnelsNorASiteThatHasNoUDP` has 40 callers at a hub with time for a fifth of their messages. The walled flow was silent for 1.9 s of the 4, and 3 of its 20 messages were read. Now no gap reaches 0.2 s, and at least 18 are read |
| **A member's connection gives way if that member also has UDP,** until 512 are opening. Past that, strangers still push out only each other | `TestMembersThatHaveUDPCannotKeepOthersFromATCPPlace` |
| **In a mesh of over 15,000, UDP has a head start of 3 s.** That is for a device whose UDP has lately worked, or that is no border. A datagram from the hub calls the dial off | `TestInALargeMeshOnlyGatewaysAndThoseWithNoUDPDialALateHubAtOnce`: a hub that was deaf for 2.5 s drew four dials from a laptop, and now draws none |

**On real daemons,** `reach/walled-among-late-hubs` has five such sites and 300 roamers, among six hubs with 7% of a core each, of which two die. It is too small to fill the places or to have a head start, so it shows the first rule alone.
Each row is one run, on six cores of a busy machine.

| build | the 15 flows' longest silences: median; worst | worst cut-off | the last device has an entry |
|---|---|---|---|
| before | 6.0; 11.6 s | 2.0 s | 33 s |
| these rules | 1.4; 2.4 s | 4.4 s | 58 s |
| and the budgets for every hub, and the hubs' cheaper work | 0.45; 0.70 s | 2.4 s | over 33 s |

**The last two runs failed `never-lost`,** since 10 and 41 roamers still lacked entries at the end. The first passed because its hubs took 36 s to give their last samples, and the roamers caught up meanwhile.
So these hubs cannot serve entries in time with any build, and the second row may show that the rules slow them further. With 3% of a core, no build's hubs answered the lab at all.

Links' packets at first went past the line too, and I suspected that of the slower entries. Two runs each way, in turn, left 137 and 7 roamers behind with that, and 9 and 1 with links in the line.
The worst silences were 0.9 and 1.6 s, against 2.0 and 1.5. That proves little, but links now take their turn, as they did before.

**Costs.** In a large mesh, a lone laptop whose UDP is blocked while it keeps its address is 3 s later on TCP. A gateway never waits, so a site is not. A hub that is over 3 s late is still dialled.
A line drops what has waited 2 s under overload, where a connection used to hold it. TCP callers as a whole now have up to three readers' turns.

**The head start broke the bound at first.** The independent check added it up: 28.5 s for a lost site whose only way is one ordinary device's, by TCP, became 31.5 s. So a device that is enlisted in its site's search
now gives no head start. That search has its own pace, and a few late hubs enlist nobody. `TestADeviceThatSearchesForItsSiteGivesUDPNoHeadStart` and `TestTheRoutesAreToldWhileADeviceOfALargeMeshSearchesForItsSite` each failed without it.
No run has timed the whole 28.5 s in a large mesh. Exempting only knocks would have missed the patient dial that replaces one knock in so many. Exempting hubs that have not been heard lately would also have exempted
every caller that moves to its next hub, which is the crowd that the head start is for.

## Options

| option | why not |
|---|---|
| More places | Connections were already much of the hub's memory, and each would make the shared turn longer |
| Have the caller say in its TLS greeting that it has no UDP | It is stuck with what it knew then, and at a start nobody knows. The hub hears the datagrams itself |
| A head start in every mesh | It adds to the bound on a cut-off, and 9,800 devices among 14 hubs do not fill the places |
| Never dial a hub while another answers by UDP | A partition may heal only by TCP, and only to that hub |
| A warm spare connection for each flow | One of my suspects. A site's borders already hold connections to several hubs, and the simulator's flows move by those |
| [Have a gateway probe its quiet hubs](../experiments/hubs/ask-quiet-hubs.patch) when a neighbour sends copies through it | One trace showed a gateway handing copies to a dead hub for 2 s. But the same 960 flows had the same median and tenth, and still three over 4 s |

## What is left

Both flows of 4 s that I traced led to a server at a dead hub's own site, whose record named only that hub. In one, the caller asked one holder in each round for the new record, and the first three were the dead hubs.
Asking two at once would double the lookups just when hubs are late, so I left that.

The flows at sites with UDP were not traced. Their tenth of about 4 s came while the thin hubs' uplinks and a quarter of the machines were full.

**A mistake.** I tried to make a large mesh in the lab from 15,000 devices that were off. Each gets a copy of the log, and that filled the disk. So only its own test has shown the head start on one machine.
