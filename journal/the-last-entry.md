# Why an entry took so much longer than its order

## The problem

Among 100,000 daemons an order took 0.15 s to the median device, and its entry 2.1 s. The last device took 28 to 34 s, and the target is 10.

**The limit.** An order waits for no seal. An entry needs the order's 60 ms of quiet, a hop to the hubs and one to the sealers, and then an echo, a lock and a commit between a panel and the 78th nearest sealer, with two syncs.
Then it crosses the hubs and one uplink. With hops of 20 to 45 ms that is about 0.4 s, and 0.7 s at a satellite site. A device whose hub or gateway has just died needs about 0.5 s more to tell that from a lost packet.

I traced the slow devices with [a scratch test](../experiments/entries/time-entries.patch) in the network simulator, and in the records of runs of 9,800 and 30,000 daemons. The lab now names the last five devices for each entry.

## What made the median

Each entry found [a hub's window](one-queue.md) at 8 kB, since it starts afresh after 2 s of rest. It grew by half in each round trip, so a hub with 1,000 callers needed 15 of them. Its writes to other hubs waited among the callers'.
The clue was that every second entry was three times as quick: a slow one ended within 2 s of the next, which then found the window open.

These are [the designs](../experiments/entries/windows.patch), one entry each, with about 900 lone callers at each of three hubs of 1 Gbit/s.

| the median, in seconds | hubs | gateways | lone laptops |
|---|---|---|---|
| before | 1.37 | 1.94 | 2.54 |
| other hubs have room of their own | 0.89 | 1.33 | 2.08 |
| so do sealers | 0.81 | 0.96 | 1.81 |
| the window doubles above 32 kB | 0.92 | 1.27 | 1.70 |
| it triples | 0.96 | 1.08 | 1.39 |
| it triples, and sealers and hubs have room | 0.82 | 0.86 | 1.22 |
| and it starts from 20 ms of the declared uplink | 0.51 | 0.53 | 0.83 |

**Chosen:** it triples above 32 kB, starts from 2.5 ms of the declared uplink, and leaves other hubs room. A start of 2.5 ms did as well as one of 20, and is still 8 kB up to 25 Mbit/s, so a thin hub starts as it did.
Room for sealers then gained nothing, in calm or at late hubs. I did not build a window that remembers its last size, since an uplink that had become thin would be flooded by the next entry.
A hub that declares no uplink keeps to 200 kB. Lifting that by what it was seen to carry took 90% of such a hub's 900 callers from 5.8 to 3.1 s. I left it out, since such hubs have equal weights and so few callers each.

## What made the tail

1. **A site went on following its dead gateway,** whose link stands for 10 s. Each hop then waited 3 s for it, and each pull that it was sent held up the others for 1 s. The replica is now told which links are silent. My first version forgot that once the gateway had left the LAN's list, which one seed in three showed.
2. **A laptop with any link to a hub followed only that hub,** and so did the tiers below it. In the large runs, laptops at sites that had been cut off were up to 12 s behind their own gateways, and I take this for the cause. It now follows its site too. A test shows the fault, but the simulator never made such links.
3. **A lone laptop whose hub had died** waited to give it up, and then for a handshake, a summary and a pull. It now pulls in datagrams from a hub that says that it is ahead, once its own has missed two checks, or for 3 s while hubs are late.
4. **A push that was lost when a NAT changed its address** waited for QUIC's doubling pauses, and one that a gateway withheld waited for a digest, up to 10 s. A device whose removal has no entry after 2 s now sends its hubs that digest at once. The reply is acknowledged, which ends the pause.

## Each change's gain

This is the scratch test with about 1,600 devices, on three seeds that I had not tuned on. A wide hub dies, then a tenth of the DSL gateways, and then another hub freezes. Each row adds to the one above.

| seconds | calm: half | calm: the last | faults: the last at a site | faults: the last lone laptop | the same, as a carrier renumbers |
|---|---|---|---|---|---|
| 9ee9c0cb | 1.45, 1.54, 1.46 | 2.6, 2.5, 2.8 | 5.8, 5.1, 5.7 | 4.1, 4.5, 3.8 | 9.9, 10.6, 8.6 |
| just before | 1.45, 1.55, 1.46 | 2.6, 2.5, 2.8 | 5.8, 5.7, 5.7 | 4.4, 4.5, 4.1 | |
| the window | 0.58, 0.58, 0.59 | 1.6, 1.3, 1.7 | 4.3, 5.1, 5.7 | 3.9, **11.3, 11.4** | |
| 1, at first | the same | the same | 5.8, 1.8, 2.0 | 3.7, 11.3, 11.4 | |
| 2, and others' work on orders | 0.59, 0.59, 0.59 | 1.6, 1.4, 1.8 | 5.8, 2.0, 1.6 | 4.5, 4.6, 4.7 | 6.0, 4.2, 6.0 |
| 3 and 4 | the same | the same | 5.8, 1.8, 1.6 | 3.2, 3.8, 3.7 | 2.7, 4.0, 2.7 |
| 1, mended | 0.58, 0.59, 0.59 | 1.6, 1.7, 1.5 | 2.0, 1.8, 1.8 | 3.0, 3.4, 3.8 | |
| 3, only for a hub that does not answer | the same | the same | 2.2, 1.8, 4.3 | 3.3, 3.8, 3.7 | 4.4, 3.1, 2.7 |

I did not trace the two figures of 11 s, or the last row's 4.3. A wide hub sent 6.5 to 6.7 MB in calm and 19.7 to 19.8 MB under the faults at 9ee9c0cb, and now sends 6.5 to 6.6 and 19.8 to 19.9.

[857 real daemons](../experiments/entries/last-entry.yaml) ran on 32 quiet cores, in turn, before the last two rows.

| seconds | calm: half | 90% | the last | faults: 99% | the last |
|---|---|---|---|---|---|
| 9ee9c0cb | 1.02, 1.00, 1.04 | 1.49, 1.48, 1.52 | 2.0, 2.6, 2.3 | 3.2, 3.6, 3.6 | 4.7, 5.9, 6.0 |
| now | 0.98, 1.08, 0.98 | 1.10, 1.19, 1.08 | 1.4, 1.6, 1.5 | 2.0, 2.0, 2.0 | 3.4, 3.4, 3.4 |

**The median did not move there.** I suspect the one disk that all shared, since 165 daemons with their state in memory took 0.66 s. Among 30,000 the window took the median from 1.5 to 1.2 s, in one run each.

In `reach/walled-among-late-hubs`, in turn on a busy machine, the last device took 43, 43 and 30 s at 9ee9c0cb, and `never-lost` failed each time. It now takes 22, 21 and 40 s, and the third run failed. Those builds also differ in the work on orders.

## What stands in the way

**The target is not met among 100,000.** In one run, half the devices had an entry in 1.6 s in calm and 99% in 9.2 s. Under faults those were 2.2 and 15 s, and the last took 65 to 87 s.
Every removal's last devices were on two machines that lost about half their time to their hosts. A daemon there has about a hundredth of a core, and cannot keep up with an entry every 5 s.
Hubs had the entry at 1.2 s, where the simulator gives 0.7 s for as many. After a removal of 300 they took 4 s. I suspect the sealers, which share cores with laptops that are busy with the same removal, and did not trace it.

- **The lab's machines.** The lab counts an entry once it is on disk. Among 30,000, the last devices in calm and after a removal of 300 were on machines about 90% busy or more, whose hosts took a quarter to two thirds. On my own machine one stalled sync made an entry 12 s late everywhere, though the devices had it after 1 s.
- **Hubs that are short of processor time.** They are the panel, and they lose votes with everything else. With the simulator's wide hubs six times as slow and one of four dead, a seal takes 4 to 9 s and the last laptop 13 to 15. At eight times, seals fall ever further behind, as before.
  Moving the panel off late hubs was not tried: a sealer knows only of its own three, so the sealers would split their votes.
- **Bursts of loss.** In calm the last device is a lone laptop or a satellite site that has lost a packet and its repeat. That is two to three times the limit.

**Wrong guess:** that a lone laptop should also pull in datagrams when its hub answers and brings no entry. While hubs were late, every caller then asked for a second copy of one that was on its way.
And a laptop whose hub lied got each entry without ever linking to another, which `TestALoneLaptopOutlivesTheHubOfItsOneLink` caught. Only the last row of the simulator's table is without that rule.
