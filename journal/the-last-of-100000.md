# The last device of 100,000

## The problem

The cut-off is that of the unluckiest device in the worst of 20 removals. In `health-system` that is 400,000 tries at roamers and 2,000 at satellite sites.
No swarm of that size can be played often enough to show a chance of one in five, so I computed it: `experiments/spread/tail.py`.

A satellite site has the order after about 0.42 s if nothing is lost, where light is 0.33. Its copy could also be the last of the 170 in a hub's turn, which take 100 ms to leave.
One burst of loss adds two turns, and two bursts in a row add 0.4 s that no design can save. That puts the limit near 0.75 s, so the target of 0.8 leaves no room for the queue.

With 14 hubs of which three are dead, one roamer in 90 has only one hub left. If that has the last turn and its one copy is lost, the next came 480 ms and a round trip later.
The model gives that mesh a 99% chance of passing 1 s, and the swarm had measured 0.99 and 1.07 s.

## What was built

- **Far callers lead each turn.** A caller whose round trip is longer than all the turns says so, in a spare bit of its ask. The hub cannot know, since it seldom asks a caller anything.
  Such a caller also gets its second round without the wait for an answer, which could not be back in time.
- **The second round runs at twice the pace,** and waits a round trip only after a hub's own copy. A caller that has answered gets no second round, so this costs no copies.

These are the chances that the worst of 20 removals misses its target. They are arithmetic, and leave out processors. Each row adds to the one above.

| | calm, 0.8 s | 3 of 140 hubs dead, 1 s | 3 of 14 dead, 1 s |
|---|---|---|---|
| before | 24% | 21% | 99% |
| far callers first | 6% | 15% | 99% |
| the quick second round | 4% | 1% | 16% |

In the swarm of `experiments/spread/six-hubs.yaml`, eight calm removals took 0.46 to 0.74 s before these changes. The two slowest were at satellite sites.

A swarm of `co-op-rural-faults` with six devices at each site had 14 gateways die, five sites change address, and two be cut off. Five removals took 0.38 to 0.50 s.
The sixth took **1.1 s**, since seven sites had lost UDP 0.1 s before it and had to dial TCP. That run had no liars, and is no repeat of the 3.2 s on 9,800 daemons.

## Options

| option | why not |
|---|---|
| Turns of 60 ms | A burst lasts 100 or 200 ms, so it would take twice as many copies. No answer could be back in time to spare any |
| Each hub starts its copies to the other hubs at another place | They do already, since each ranks the hubs by its own key |
| Go by the round trip that the hub has measured | It has one only after a removal that went badly, and the first theft in a year counts too |

## What follows a removal

**Roamers were four fifths of a hub's links, and each was pushed every proposal and vote.** Only a device on a LAN could be [light](light-devices.md), since a link between two sites may be the only way for votes to meet.
A lone device with one link joins no two sites either, so it is now light too. It gets two pushes for a removal with five separate approvals, where it got seven. With a second link it follows everything again.

**A laptop looked up all 1,400 vouchers to find who collects its receipt.** That was 2.3 of the replica's 10 ms for one removal among 100,000 members, and gateways built a like index for each entry.
The index now passes from one roster to the next until a voucher changes. Verifying the seal's 79 signatures takes 4.2 ms, and is what is left.

**A third of what a site sent for a removal was orders that the hub already had.** A hub announces an entry to a border, and an announcement lists no bar that is logged. So the border sent the order back.
It now leaves that to the checks. Gateways also passed each group secret from one hub up to the others.

In one run each of `leavers-fill-a-ships-uplink`, a ship sent 7.9 kB for each removal before those two changes, and 5.8 after. At one removal a second that is 46 kbit/s, and **the target is 40**.

The rest is a sealer's votes to each member of the panel, and its acknowledgements of three hubs' pushes. With a panel of 12, the votes alone would be about 70 kbit/s at each of the 150 sealers.
A gateway could follow only one hub, but one liar could then hide proposals from a site for 10 s. I changed neither.

## On real machines

In a run of 30,000 daemons, every slow device was on a machine whose host took half its processor time. One hub's reader of removals held a single datagram for over 30 s there, while orders reached the hub by other ways in 0.2 s.
The locks of the port and the links were free meanwhile, and reading the code did not find the cause. The lab now logs that reader's stack.

A check that names a silent hub has a bit for each voucher. Past about 540 vouchers it is so long that the kernel takes it for a removal, and puts it in that queue. Callers send hubs no such checks, so I left that.
