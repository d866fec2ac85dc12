# Seeing the fleet

**Problem.** With one of three clinics gone for longer than its lease, a healthy gateway showed no warning, metric or event. All that it knew of another site was when that
last answered a lease round, which could be six hours ago when all was well. We wanted every voucher to know of a dark site in two minutes, at a cost to a site behind NAT that
does not grow with the fleet, although hubs may lie and clocks may be wrong.

## Options

Only the last was built. The figures for the others are arithmetic.

| design | a site behind NAT, MB a day at 140 and 1,400 sites | why not |
|---|---|---|
| every voucher asks every other, each minute | 120; 1,200 | messages grow with the square |
| signed heartbeats of 90 bytes, gossiped to all every 30 s | 36; 360 | too dear. A voucher that has just started also needs a clock to tell a replay |
| a hash chain for each site, with 8 bytes revealed in each round | 3; 32 | needs signed cards beside it for the details, and the same clock |
| a site's own hubs sign a notice of silence, which the site refutes | almost nothing | when a region goes dark with its hubs, nobody honest is left to sign |
| **2M−1 collectors, of which M must agree** | 6.4; 6.5, by the benchmark | five hubs carry it all |

With collectors nothing is signed: each answer comes under the pair's key, and a liar is outvoted. They send only changes. A lease is told in eighths for that reason: a
connected site always has over seven eighths left, so its renewals are no news.

## By the links, or straight to the collectors

Sending the question straight to the collector, with `Try` for `Send` in the daemon, spares the hub that relays it. One run each on real daemons, on a shared machine, in MB a day:

| | `idle-nat`: behind NAT | its 6 hubs | `dark-clinic`: behind NAT | its 14 hubs |
|---|---|---|---|---|
| before | 12.7 | 52 to 60 | 34.7 | 441 to 751 |
| by the links | 18.0 | 71 to 92 | 40.0 | 527 to 804 |
| straight | 18.2 | 63 to 86 | 40.1 | 427 to 659 |

The second scenario was sampled in the first minutes after a start, while the lease rounds still asked every voucher in turn, so only its differences mean anything. That asking has since gone,
and without it the same sample by the links gives 11.9 behind NAT, and 116 to 276 at the hubs.
Straight is cheaper for hubs. It lost because a site with no UDP would need a second way, and because control traffic keeps to the [standing links](constant-work.md).

## What the tests found

The first version passed the plain cases and failed four others, in a world of pure nodes.

- **Two liars darkened three honest collectors.** A collector did not list itself, so only two honest ones spoke for it. The same gap raised a false alert at 20% loss with restarts.
- **A collector that was cut off had not said so in two minutes.** It hears at first hand, so its facts are two rounds fresher than anyone else's, and I had set the wait by the others.
- **A rolling upgrade raised a false alert.** Each voucher went back to the collectors that it had passed over only one in a round, so they did not all use the same five. Now one is asked
  again as soon as any collector says that it gives pulses.

I first showed a dark site's lease from its last pulse. But a gateway that has just booted may have none while its laptops hold two days, and admins use that column after a theft.
A silent site now shows the bound.

## A site that reaches one collector

Such a site showed as dark, since one collector's word could be a liar's. The figures are arithmetic, for one such site among 140, with five collectors.

| option | messages in a round | why it lost |
|---|---|---|
| believe one collector | 0 | one liar hides a dark site |
| each voucher asks the site itself | 280, all on the site's uplink | it needs the very paths that have failed |
| the site signs the time | 5 | clocks must agree, and a site whose clock is ahead signs for the future |
| the site signs the collectors' stamps | 6 | stamps are clock readings, so a carrier can have tomorrow's signed today |
| **the site signs a challenge from each collector** | 20, of which 8 on the site's uplink | |

I first chose the stamps, and saw the attack only when I asked what a lying carrier could put in its offer. `TestACarrierCannotHideADarkSite` plays it. A challenge has a tag that only its collector can make, so the collector keeps no state for it.
A fleet in which M collectors hear every site sends none of these messages.
