# Crashes that only a starved machine showed

**Problem.** Two of three `all-pairs-control` runs on the slower machine failed `stable`. The script that ran them kept only the verdicts, so all that was known
was that one device's 999 flows were missing. A daemon that ends stops care until it is restarted.

## Wrong guesses

| guess | what ruled it out |
|---|---|
| the machine ran out of threads or memory | the runs peak at 8,700 threads of 32,768, and 60 GiB of 125 |
| a data race | 160 and 200 daemons under the race detector, starved, reported none. The fault was between two atomics, which it cannot see |
| any overload will show it | eleven runs on the faster machine, confined to fewer cores or with paused daemons, lost up to 320,000 probes and no daemon |
| a gateway died first, and that caused the overload | killing one gave losses spread evenly over all sites |

Repeating the run where it had failed, and printing the dead daemon's log, gave the same trace in three of six runs. That should have come first.

## What it was

A peer's session and its expiry were two atomics. A handler read the session, which was nil, and then the expiry, which by then was set. The thread has to lose its
processor between two adjacent loads, just as the peer's first packet arrives. One opening in about a million did that.

Swapping the two reads would have been enough. Instead the expiry is now worked out from the session (73f2b34), so there is no pair to disagree.
It has no test, since no test can stop a thread there. Twelve later runs on the slower machine, six of them of the opening alone, lost no daemon.

## Four more, by reading

None of these had been seen in a run. Each was found by reading for a value that is checked and then used after something else could change it.

| where | cause | fix |
|---|---|---|
| replacing a relay | it sent the lookups that were waiting, and one of them turned that same peer's route direct | decide before sending (1335070) |
| the interface fails | wireguard-go closes itself on a read error, under our goroutine that configures it | the reader waits for our own close (c47d9cb) |
| closing | a timer's keepalive could reach a queue that had just been closed | send it from the goroutine that closing waits for (f162363) |
| a peer is made again | a packet passed earlier could start a handshake before the peer's handle was stored | store the handle before the peer has an address (5022b0d) |

For the first I wrote a random test, with late and lost packets among 15 devices in simulated time. About 1,700 seeds never reached the fault, because
simulated timers are never late, so a lookup almost never waits. A script of the exact steps crashed at once. Both tests are kept.
