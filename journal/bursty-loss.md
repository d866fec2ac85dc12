# Why a cut-off took 4.4 s at 20% loss

## The problem

In `scenarios/reach/loss-20.yaml` the worst cut-off was 4.4 s and eight transfers stalled. New links and routes gave 4.6 s and seven, so the cause was likely in neither.

## The cut-off

In the slowest removal, half of the devices took 3.3 s. That points at the desk, not at the last hop. The lab's bursts are outages of a whole site, drawn for each second from the seed,
so they can be printed. The desk's uplink was out for four seconds running, from just before that signature.

Replaying the outages gives a floor for each removal: the desk's uplink must come back, and then the last site's. The one free number, the offset between the two clocks, was fitted
at 13.54 s, and the daemons' start times gave 13.4.

| of 20 removals | seconds |
|---|---|
| the worst floor | 4.23 |
| the worst cut-off | 4.61 |
| cut-off less its floor: median | 0.1 |
| the same: worst, at a site on TCP | 1.49 |

One came out 0.8 s under its floor, which is how rough the model is at the edge of a second. So the network was simply down, and no design could have met 2 s. The lab now takes such outages off the time.

## The transfers

I suspected that routes flapped, and lost more than the network did. So two devices at such sites exchanged ten packets a second for 100 s, once through the routes and once as bare datagrams.

| sites | longest gap: bare, routed | echoes for each packet: bare, routed |
|---|---|---|
| satellite to DSL | 6.5 s, 6.5 s | 0.47, 0.68 |
| DSL to a hard NAT | 6.3 s, 6.2 s | 0.51, 0.81 |
| DSL to DSL | 6.2 s, 6.2 s | 0.50, 0.69 |

The routes add no gap, and deliver more, since a search sends again what it held. That leaves the TCP inside the tunnel. Half of its round trips fail, its timer backs off to
[3 s](userspace-tcp.md), and the lab gives up on a write after 20 s. Six failures in a row have one chance in 64, and a transfer times out many times. I did not trace a stalled connection to confirm it.
