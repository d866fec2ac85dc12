# More ways to the last device

## The problem

Whole runs had three tails that nobody had traced. The co-op had slowed in calm. One satellite site took 2.9 to 3.9 s under the co-op's faults, in every run. And idle roamers took up to 4.9 s when a carrier renumbered them.

The limit is light to a satellite site and one hub on the way, about 0.35 s.

Simulated figures come from [a scratch test](../experiments/spread/tails.patch), on seeds 10 to 14 unless a row says otherwise. I tuned on 0 to 4.
Real ones come from [far-sites](../experiments/spread/far-sites.yaml) and [new-addresses](../experiments/spread/new-addresses.yaml), on five cores of a busy machine, three times each beside the earlier builds. The new build there also has that day's other changes.

## A far caller gets every hub's copy at once

Since [the hubs took turns](taking-turns.md), a satellite site got only its first hub's copy at once, and waited 0.12 s if that hub lied. It now gets the quickest of them all, and each again in its turn.

A caller used to be far if its latest round trips passed 0.48 s. With full queues at the hubs, 73 of 100 callers then got a copy at once, where 22 had. So a device now goes by its least round trip to any peer off site, in the last 10 to 20 minutes.
Callers may also lie, so a hub sends at most 16 copies out of turn, or one for every 16 callers.

| median; worst, in seconds | 9ee9c0cb | 7342cc2d | new |
|---|---|---|---|
| simulated: the co-op in calm, 80 removals | 0.380; 0.61 | 0.379; 0.61 | 0.359; 0.54 |
| simulated: 43 sites with dead gateways and two liars, this change alone | 0.440; 0.58 | 0.439; 0.67 | 0.351; 0.49 |
| real: medians of eight in calm | 0.39, 0.46, 0.41 | 0.41, 0.40, 0.39 | 0.37, 0.37, 0.37 |
| real: the worst of those | 0.49, 0.64, 0.63 | 0.65, 0.85, 0.50 | 0.37, 0.39, 0.38 |

A thin hub of the co-op sends 6% more in the order's first second.

## A far site with no gateway takes eight hubs

The slow site had lost its gateway, so it had four hubs. Its keys rank three first that the partition then cut off, and the fourth was a liar. That has one chance in 30, and the seed repeats it.
A device concludes that it is stranded after two timeouts, which are 1.4 s each by satellite.

| option | that case | if every hub of the site goes at once |
|---|---|---|
| before | real: 3.3, 3.7, 3.8 s at 9ee9c0cb; 3.7, 3.7, 3.2 s at 7342cc2d | simulated, seeds 0 to 4: median 2.7 s, worst 3.5 |
| **each border takes a second hub, with no link** | real: 0.37, 0.37, 0.38 s | no quicker, but far rarer |
| [poll three other hubs once a check is 0.15 s overdue](../experiments/spread/hedge.patch) | as on the right | 1.0 s, worst 2.0 |
| the same at every site | | no gain at a DSL site: 0.65 s either way, worst 1.07 and 1.16 |

The polls are worth having, and are not in use. They shift the simulator's losses, and in one draw of `TestRemovalsCrossHubsWhoseUplinksAreThin` a site with no UDP then carries 74.7 kB after the start, where 73.1 is allowed.
That site is not far, and it misses that budget in a few draws of 50 without the polls. Its tunnels' probes are the excess. Mend that first.

## Checks are spread over the round

No hub can reach a device whose NAT has a new address, and nothing tells the device so. It is found at its next check. An idle device checks each hub every 10 s, and each order put all those checks in step.

Now a device checks the hub that has waited longest, once a quarter of the round has passed since it checked any. A gateway has three hubs, and so uses thirds. After an order, a site's borders fall in between.

| idle roamers and sites, renumbered just before an order | 9ee9c0cb | 7342cc2d | each device spreads its checks | and borders take turns |
|---|---|---|---|---|
| simulated: median; worst | 8.4; 9.9 s | 8.6; 9.9 s | 2.4; 3.3 s | 2.2; 3.1 s |
| real: the worst of three removals | 7.4, 7.9, 7.7 s | 7.3, 7.3, 7.5 s | | 2.3, 2.5, 2.0 s |

An idle device makes no more checks than before. After each order it makes one and a half more, and a border half of one.

**Two wrong turns.** I first gave each border a random phase. Four tests then failed, and three of those failed on the old code too if their fault came a second later. One showed [a real bug](bugs/returning-site-dials-a-hundred-links.md).
The other two still pass only at their one phase: a lost site of 100 takes 5,204 to 5,294 entries in its NAT where 5,200 are allowed, and a tunnel's link comes just after 30 s.
I also spared a late hub the early checks. One [false report](bugs/far-callers-make-a-hub-seem-late.md) of lateness then made a cut-off take 6 s.

## What the last of 100,000 waits for

A simulated tenth of the health system, with 2,000 roamers, took a median of 0.38 s in calm and at worst 0.61. With two of 16 hubs just dead it took 0.49 and 0.72 s. Those are seeds 0 to 3, with the first change only.
Of 68 last devices, 45 were roamers on a mobile line, 19 were at satellite sites and 4 at home. None was at a site with only TCP, which has six connections. So I left the turns as they are.

A hub with 2,000 callers spends about 10 ms on an order's first copies, by its profile, so I left that too.

## What stands in the way

| case | measured | why |
|---|---|---|
| 100,000 real daemons in calm | 0.52 to 0.81 s where machines had cores to spare, and seconds elsewhere | the machines' hosts |
| an idle roamer with a new address | 2.9 s among 100,000 | 2.5 s between checks. Halving that doubles its idle traffic |
| a busy site with a new address | simulated: 0.49 s, worst 0.90 | 0.6 s between checks |
| a busy site loses UDP just before an order | simulated: 1.1 s, worst 1.45 | a check, two timeouts, and three round trips for TLS |
| a satellite site loses all its six or eight hubs at once | simulated: up to 3.5 s | two timeouts. The polls above would make it 2 s |
| hubs say that they are short | 144,000 log lines among 100,000, one for each caller and episode, mostly during the faults | the false cause that the simulator showed is mended. Wide hubs used up to 2.7 cores then, and hubs waited for 0.4 on average, so these may be true. A hub does not log which sign it saw. Those removals still took under 1 s |
| copies at one hub | 9,011 of eight orders, among 100,000 | not traced |
