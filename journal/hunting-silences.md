# Hunting the silences of healthy flows

**Problem.** In the large runs, about one flow in a hundred was silent for over 3 s, and one for 23 s. None had been traced, and single runs of real daemons seldom repeat them.

**Method.** `BenchmarkSilences` in `proof/sim/reach` lays out a health system in small, with every kind of uplink and about 75 flows between them, and strikes it with one kind of fault. I read the packets of the worst flow, mended its cause, and repeated.

**The limit.** A flow of one packet a second learns of a fault up to 1 s late, waits for an overdue answer, and needs about two round trips by another way. That is about 2 s, or 3 s by satellite.
A sender that restarts also needs a lease, a lookup, a probe and a handshake, which is over 4 s by satellite.

## The causes

| cause | rule |
|---|---|
| **A flow had no spare ways for up to 5 s of each minute.** The directory's sweep forgot the records of the peer's borders, since no path used them | A record in use keeps those of its borders |
| A sparse flow's packet drew no acknowledgement, the path then answered a probe, and the packet was taken for delivered. Three such losses in a row made 3 s | The packet goes again. WireGuard drops it if it had arrived |
| A sparse flow with replies waited for three packets and then a timeout | It checks its path at the second |
| A NAT forgot a connection to a hub, and nothing dialled again, because the links tend only their own | A flow in doubt checks the relay behind its connection, and dials again if that is silent |
| A new tunnel asked a dead gateway for a record, then for each border's, and tried one way in each round | [The bug's file](bugs/caller-cannot-find-a-site-with-no-holder-left.md) has these rules, and the 23 s |

## Figures

Each cell is the flows that were silent for over 3 s, of 1,101, and then the longest silence in seconds. They are seeds 100 to 114, and I tuned on 0 to 19.

| fault | 9ee9c0cb | 7342cc2d | after |
|---|---|---|---|
| none | 2; 4.0 | 2; 4.0 | 0; 2.7 |
| two of six wide hubs die | 5; 5.0 | 5; 5.0 | 2; 3.0 |
| the sites' gateways die | 4; 4.0 | 5; 4.0 | 3; 4.0 |
| a carrier renumbers | 9; 4.6 | 9; 4.6 | 5; 4.8 |
| sites with only TCP are renumbered | 48; 6.0 | 48; 5.0 | 1; 3.0 |
| a carrier renumbers sites whose gateways are dead | 19; 6.9 | 18; 6.9 | 8; 4.5 |
| callers restart, with gateways and three wide hubs dead | 134; 15 or more | 132; 15 or more | 104; 8.9 |

The hubs' control traffic changed by between 7% less and 2% more.
In the last row, a restarted caller's lease takes about 2 s of its silence, while it waits for dead hubs.

I measured the rules in two groups, on the tuning seeds, and only their tests show each alone. Earlier checks, quicker rounds and the lookups took the renumbered sites with no gateway from 27 late flows to 8. The other three rules took the sites with only TCP from 48 to 2.

## Wrong guesses

- **The 23 s came from two hard NATs that changed address.** Neither did during that silence. `reach/carrier-renumbers` now renumbers both ends of 200 flows at once, and its worst silence is 1.6 s.
- **Every flow should count its wait from its first unanswered packet.** At two packets a second, each single loss then drew a probe and copies. Sites carried 15% more control traffic after a start, and two tests of budgets failed. So only flows with gaps of over 0.6 s do.
- **A new tunnel should hurry even before it has its peer's record.** After a start most records are just late, and one seed's site without UDP went from 86 to 99 kB in 20 s.
- **The simulator's senders were like the daemon's.** They did not check their hubs while they only sent, and needed no handshake. The first made walled laptops look worse than they are, and the second hid most of the 23 s.

## What is left

- A sender that restarts behind a satellite takes up to 6 s to reach a site whose gateway is dead. That is about eight round trips, and two of them wait for the dead gateway. Asking a hub at the same time would double every lookup.
- A direct flow by satellite takes 4.7 s to move when its sender's NAT changes address. It waits for three packets, a timeout and one probe before it tries a relay. The sender's neighbours know of the change sooner, and do not tell it.
- Loss alone can silence a flow of one request a second for 3 s, between two links that each lose 2% in bursts. Only the program can repeat a lost reply.
- For about 15 s after a large site starts, its records have not settled. If its gateway dies then, a flow can be silent for 4 s.
