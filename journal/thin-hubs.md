# Orders through hubs whose uplinks are full

**Problem.** The simulator had two seeds in which a removal took over 30 s because hubs had 256 kbit/s ([one](bugs/thin-hubs-stay-full-of-control-traffic.md), [the other](bugs/an-older-order-is-late-through-a-full-uplink.md)).
Two seeds cannot compare designs, so I added a fault that thins every hub for a minute and signs three orders meanwhile:

```sh
qmesh-lab reach --size medium --hubs 4 --lease 48h --fault 'thin hubs' --seeds 10:20
```

Those seeds have up to 51 sites on four hubs. Each row below is one run of the ten, and a difference of one seed is chance.

| design | seeds that miss their bound | whose first miss is over 30 s after the last signature |
|---|---|---|
| before | 8 | 6 |
| one check draws every missing order, and a hub repeats them | 8 | 3 |
| **and the orders go ahead of the answer** (shipped) | 5 | 4 |
| and a hub sends at most 24 kB/s off site, with checks first and orders next | 5 | 4 |
| the same, counting links' packets too | 5 | 3 |
| and the hub says that it is rationed, so sites neither dial it nor give up on it | 2 | 1 |
| the same at 16 kB/s | 1 | 1 |

After other changes to the routes, the shipped design missed 6.

## Wrong guesses

**That the hub's own sending is the trouble.** A budget for it gained nothing by itself. Once a few checks are lost, the sites take the hub for silent, dial it by TCP and make new links.
Those handshakes fill the hub's downlink, which no budget at the hub can empty. Only telling the sites to hold back helped.

**That losses are independent.** One gateway got six answers from hubs that knew it was behind, and none of the orders that followed them.
A full queue has room for one datagram at a time, and the answer always left first. The answers also told the gateway that its hubs were fine, so it looked less.

**That orders are a small part.** A hub offered 200 to 280 kB of them in 5 s, where 160 fit. Its first burst to about 70 followers is four times what the router's queue holds.

## What shipped

A device notes its digest before each order. A peer that shows one of those digests lacks exactly the orders since, and gets them all, up to 16 KiB beyond the first.
Any other digest draws the newest order and three recent ones at random, so each gets through in the end with no Want.
A hub repeats this with up to four checks of its own. That ends the second bug, and shortens the first.

## Why the budget did not ship

It is in [experiments/thin-hubs](../experiments/thin-hubs/ration.patch), and is the best design so far. It has three open faults.

- **Detection.** I first asked for four peers whose checks were both slow and lost. That hardly ever fired, since a full hub gets few answers. The rule that works takes one such peer and four that are behind.
  A healed partition on a busy machine looks like that too, and so would a single liar beside an ordinary order. A false alarm holds a healthy hub to 16 kB/s.
- **Recovery.** The ration lasts 30 s after the last order, even if the uplink has recovered. Three seeds in ten then missed `recovery` and one `sealed`, where none had.
- **Evidence.** The gain needs links' packets to be counted. The simulator's stand-in for QUIC has a fixed window, so it overstates them, and the design was never run on real daemons.

The next try should learn the rate, by halving it while round trips are long, and end the ration when it is no longer reached.
