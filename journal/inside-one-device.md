# What an order costs one device

## The problem

Where many daemons share a machine, the last one waits for the processor time of all the others. With 280 on 8 cores, each 100 µs costs it 3.5 ms. And past 60 ms the entry,
its seal and two syncs arrive, so a cut-off that is a little late becomes very late: at 8f001b1, 1,000 daemons took 166 ms over a floor of 25.

A loop in one process hides this. One signature takes 48 µs there, and 70 to 110 in a daemon that has just woken with cold caches. So `qmesh-lab cutoff` now times each order inside the real daemons.

| step | limit | why |
|---|---|---|
| the datagram to the gate | about 55 µs warm, 80 to 120 cold | one signature, and opening one datagram |
| a gateway tells 69 devices | about 260 µs warm | one `sendmmsg` on loopback, where the sender also pays to wake each receiver |
| the second after | nine syncs | the bar, and two commits with a stamp each. In profiles the commits alone took 2 to 5 ms |

## What each change gained

"Profile" is processor time for each device and removal, from `perf` on `cutoff 140` on a busy machine, in one run of eight removals before and one after. "Idle" is one run of `cutoff 1000` with seven removals on 32 idle cores.
Single runs there differ by 10 ms or so.

| change | by itself |
|---|---|
| orders are read by hand, and passed on as they came | profile: 75 µs to decode and 12 to encode became 6 |
| the early signatures arrive in time, and are remembered | profile: 154 µs of verifying became 79 |
| the replica obeys before its next event, and not on the reader | profile: 181 µs left the reader. They are still spent, 60 ms later |
| the socket is read and written without the runtime | profile: the monitor's 3.0 ms in the next second became 2.1 |
| so is the clock, and an order starts no probe of the MTU | not measured apart. With all above, idle: 166 ms became 61, the gate 316 µs became 212, and the reader 555 became 163 |
| the reader keeps a large stack | profile: growing stacks had taken 51 µs. With the next row, idle: the gate 212 µs became 169 |
| 1 ms of timer slack | with the last row, idle: 61 ms became 42. With that row and a faster signature library in place of this one, 57 |
| all of an order's copies in one `sendmmsg`, and not 32 at a time | idle: 48 ms, so nothing that I could measure. It is less code |
| an order that falls over a LAN does not rise again | in `overlay`'s test, 400 copies on a LAN of 70 became 203. With the next row, idle, in three runs of 20 removals: 48 ms became 31, and the reader 164 µs became 57 |
| fewer surveys of what waits, where only the log hears of them | they had been 10% of a burst's profile. With the last row, one run of `burst` completed 86 removals in time where one before had 76 |

**The early signatures.** Devices already remembered good signatures, yet the profile showed most of them verifying five. After 20 pushes a gateway holds news until a lull of a second, and the benchmark's
fifth admin signs a second after the fourth. That lull is now 250 ms while a removal is open. The memory also had 256 slots chosen by a hash, so two of one order's signatures
sometimes collided on every device at once, and it left out those that name withdrawals.

**Obeying.** A goroutine would free the reader too, but costs a wake. The replica acts only on events, so it can take the lane's bars just before the next one, as of the time that they came, and nobody can tell.
A timer supplies an event at the moment when the order's sync always began, and so does a shutdown. No sync starts later, and the bar's own still starts at once. If the replica has
anything else to do with an order, such as passing on a repair, it is woken at once.

**The monitor.** I expected signatures and encoding to lead the profile. It was Go's monitor thread, with a quarter. Any ordinary system call wakes it, and it then polls every 20 µs for as long as the daemon is busy
or waits for the disk. Making the socket's calls raw gained less than I hoped, until the profile showed that reading `CLOCK_BOOTTIME` woke it for each packet anyway. A sync can block, so it must stay an ordinary call.
For that the service sets `TimerSlackNSec`, and the lab starts its daemons alike. A daemon started by hand lacks it, and so does the floor. The price is that timers fire up to 1 ms late, and that on
a machine with one core a sync holds up the tunnels for a few milliseconds longer. A process cannot give slack to that one thread without `CAP_SYS_NICE`.

**The MTU.** An order counts as a large packet, so every eighth on a link began a round of padded probes, all over a site at the worst moment. The round now begins with the check that follows.

## The full order, or a short deciding message

`experiments/deciding` builds both. The short form has only the last signature, which a device joins to those that it holds. These are medians of three runs in one process, on a busy machine.

| form | the device holds four | it holds none |
|---|---|---|
| **the full order, with remembered signatures** | 82 µs, 580 bytes | 210 µs, 580 bytes |
| short, and then the full order if need be | 78 µs, 141 bytes | 233 µs, 721 bytes in two messages |

The time is the same, since recognising four signatures takes four hashes. But a sender cannot know who lacks them. Either that device asks, and loses a round trip, or everyone is sent both, which is more bytes and
another wake. Earlier releases need the full form too. The short one would win only on a thin uplink, and the next hubs already take over the fan-out from one of those.

## What I did not take

| option | why not |
|---|---|
| `curve25519-voi` | warm, one signature took 33 µs against 48, and 74 took 1.8 ms against 2.3. In daemons the gate closed in 154 µs against 169. It has no release, and no commit since 2023, and this is the one check that everything rests on |
| one commit for the order and its entry | it would save four of the nine syncs, by putting off the order's |
| no new stamp for an entry that only logs a barred key | two syncs fewer, but a wrong judgement of "only" would let a restored copy keep its lease |
| a broadcast on the LAN | a read of the design, not built: it is not sealed to a member, so anyone there could make every device verify, and Wi-Fi does not repeat it |

## What is left

In a profile of 1,000 daemons before the last two changes, a device used 1.2 ms until the last bar, where a process of the floor has 0.8. The order itself was 0.2. Passing copies round the LAN and dropping them was about 0.35,
since a gateway that is waiting for a core loses the race to its borders. The collector, the bar's sync, the monitor and the scheduler took 0.1 each.

In the next second it used 12 ms by that profile, and 19 by the kernel's count. The database was 5 of the 12, most of it in the kernel, contending for the one disk. The replica was 1.8, and waking up 2.1. Nothing else reached 1.
Over all these changes the kernel's count went only from 22 ms to 20: I made the order cheap, and hardly what follows it.

A gateway still takes 1.8 ms to tell 69 devices. In a profile most of its fan-out was the kernel delivering on loopback and waking each receiver, which a network card would not ask of it. I have no figure on one.

`burst` still fails on these machines, as it [often did](bursts.md). The admins' commands wait for a core behind 1,000 daemons, and the profile has no peak: the replica 18%, tunnels 16%, the scheduler 13%, and the monitor, the database and the collector 9% each.

## Did format 4 and the tiers slow it?

One run of `cutoff 1000` at c732a88d gave 1.84 times the floor, where the fourth release is on record at 1.2 to 1.4. So I ran the two in turn, with seven removals in a run.

| | the fourth release | c732a88d |
|---|---|---|
| median | 45, 37, 45 ms | 42, 45, 47 ms |
| over the floor | 1.71, 1.57, 1.85 | 1.73, 1.83, 1.94 |
| the gate closes | 196, 188, 191 µs | 185, 189, 188 µs |
| the reader is free after a further | 118, 80, 90 µs | 107, 118, 129 µs |

The ranges overlap, so most of the gap was between machines and not between builds. In both, the first removals of a run take about 47 ms and the later ones about 33, so short runs read high. I did not find why.
The reader is busy about 25 µs longer, probably as a tier passes on an order that it heard before its gateway's copy.

In profiles of 150 daemons, the samples from the first bar to the last rose from 515 to 586. Passing the order on is 14% of them, the bar's write and sync 13%, the certificate 11% and the scheduler with its monitor 17%.
The floor neither writes nor passes anything on. To reach it on one machine, a daemon would have to put off that sync, which no user would gain from.
