# Making one large run say where its time went

## The problem

A run of 100,000 daemons can be afforded once or twice. The report gave the median and the worst cut-off, and the names of the last three devices.
It could not say whether those had waited for the product, for the emulated network or for a full machine. Each earlier answer took another run with a profiler.

## Dividing a removal's time

| option | verdict |
|---|---|
| read each process's `schedstat` at the bar | Not built. It takes a file for each thread, at the very moment that is timed, in 55 daemons to a core. |
| sample some processes each second | Kept for each role's load. A removal is over in a tenth of that. |
| a send time in the emulated header | Not built. The previous release's daemons share that header in the tests of upgrades. |
| **each daemon records its order's last hop, and the checker follows the hops back** | Chosen. |

A hop has its sender, the emulated delay, how long the datagram lay unread, and the time from reading it to the closed gate.
The unread time comes from the kernel's own stamp, by one `ioctl` for each datagram of a removal. Every machine already gets the vouchers' events, so nearly every route is at hand.
Machines add up histograms whose bins also sum those causes. So "up to the 90%" needs no device's own figures on machine 0.

The limits of this are:

- "Computing" is by the clock, so on a starved machine it includes waiting for a core.
- An order that comes by link while a datagram is in hand is put down to that datagram.
- A route that passes a laptop on another machine ends there, and the rest counts as other waiting.

The second limit found a bug. Among 30,000, one hub's gate seemed to take 21 s for an order that it obeyed in 234 ms: its reader of removals had held one datagram for all that time.
The report now says so in those words, and the daemon logs that reader's stack.

**A wrong reading.** `write_bytes` gave 400 kB for each laptop and removal. `strace` showed 21 kB. The kernel counts each dirtied folio whole, so the lab now reads `wchar`.

## What the lab itself cost

| cost | cause | change | result |
|---|---|---|---|
| 57 s of full machines after the last step, among 6,000 | every daemon listed, sorted and encoded 100,000 members, and so did the lab for 100 databases | above 20,000 members, hash the roster's records as they lie | about 1 s for each daemon became 30 ms by its profile. Among 30,000, most machines ended in 6 to 20 s |
| the same, at first | encoding each member again in CBOR | dropped | still 0.6 s |
| the large site started in 57 s, and the others in 28 | each of 3,000 devices greets all the others | such a device weighs up to double when sites are shared out | not measured by itself |
| judging on machine 0, at 100,000 | a map entry for each device and removal, a stable sort of large events, and all samples sent to all | only machine 0 gets every sample | 21 s became 13 |
| judging after one machine stalls for 2 s | that makes 510 cuts, and the reach between 256 machines was worked out anew at each | plain bit sets, and the sealers sorted once | four stalls cost 45 s, and then 11 |
| 163 s of judging, among 30,000 | I blamed one starved machine, and missed the cause below | stop the daemons first, and begin no database after 2 s | not measured by itself |

The times of judging are single runs on invented records, on four shared cores. A slow machine now reads fewer databases than its 100, but no fewer than it has cores.

**Weighing machines by their speed was not built.** Hosts took up to 45% of some machines' cores during the removals. Of the ten worst, four had lost under 8% while the run was set up, so a probe would have missed them.
The report gives each cut-off again without the devices of starved machines instead. The verdicts still count every device.

The worst machine had also given seven cores to a hub and its servers, and ran 45 daemons, the lab and the kernel's networking on the eighth. Such a machine now takes no other site.

## The first run of 100,000 was lost

It started and played all its steps. Then all 253 machines computed for 345 s, until they were killed, and none had saved its summary.

Events were sent to every machine unless their kind was on a list of plentiful ones. Daemons also announce `rotated` and `waiting`, which no rule reads, so they were on no list.
By the logs of the run of 30,000 that is at least 36 for each device, and so 3.6 million for every machine to decode, sort and hold twice. I found this by reading, since the records were gone.
The invented records had only the kinds that the checker knows, so the benchmark took 13 s. The run of 30,000 had shown the symptom, and I had put it down to its slowest machine without a profile.

The machines also dropped a median of 107,000 datagrams, probably heartbeats. Each lost run of those is a real cut, and I had already measured that a few thousand cuts take minutes.

| change | why |
|---|---|
| the rare kinds are listed, and an unknown kind stays where it is | the safe default |
| past 500 real cuts, each is shortened to whole heartbeats | the work then grows with the run's length, and no cut excuses more. 76,000 cuts took 1 s |
| heartbeats have a large buffer and threads of high priority | a false cut excuses what it should not |
| each machine saves its record right after the last step, and again with the last samples | no later failure loses it |
| `--judge-later` | hundreds of machines need not wait for the checker, and it can be run again |

`check` holds all the records together, less the kinds that nothing reads, and judges shares of the devices side by side. That needs none of the exchange.
For invented records of `health-system-short`, with 13.8 million events and 36,000 real cuts, it took 139 s on four busy cores.

## A daemon's start and idle memory

A start with 100,000 members allocated 26 MB to load 13: the store read each block into new memory, and then copied its values out. A laptop then kept whatever the collector had last left.
Now the store reuses one buffer, and every device gives memory back once a burst of 8 MiB is over. These are three runs of each build in turn, with 60 daemons on four cores. The two changes were not timed apart.

| | before | after |
|---|---|---|
| processor time until ready | 126, 108, 100 ms | 95, 95, 91 ms |
| the median laptop's idle memory (PSS) | 26.3, 26.3, 26.8 MiB | 23.9, 23.9, 24.0 MiB |
| the same after three removals | 26.8, 26.7, 27.1 MiB | 25.0, 25.0, 25.1 MiB |
| the largest laptop's, then | 39, 39, 40 MiB | 26, 26, 26 MiB |

About half of what is left of a start decodes every member to build the indexes, which is also the check that names and addresses are unique.

**A removal costs a laptop 15 ms in all, and I found no large part to cut.** Signatures are a tenth in a small mesh, and the seal of a large one is 14%. The collector, the scheduler and system calls are each about a seventh.
The survey of waiting changes is 6%, half of it decoding the latest entries again each time.
