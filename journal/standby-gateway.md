# A standby gateway

## The problem

One cheap machine carried a clinic's scanners and all its phones. A tester (a model) failed over by hand, which took 10 signatures and a change on the scanner.
The target was 3 s, with no signature, no uplink and no server that could choose the leader.

Three parties must agree on who carries a subnet: the LAN, the two machines, and every remote member. None may be trusted with more than a gateway has today.

## What the log says

| option | why not, or why |
|---|---|
| Both machines have the route | Names, aliases and rules all assume that one network's routes never overlap. A rule such as `tag:imaging,192.168.1.50` matches by the gateway's tags, so the leader would decide what passes |
| The subnet stays the gateway's, even after its removal | Rules never change meaning, and the order of concurrent changes does not matter. But each reader of routes and phones must then know of a gateway that is no member, and nobody can edit it |
| **The subnet stays the gateway's, and its removal promotes the standby** | Chosen. Who leads only picks a tunnel, so two leaders cannot pass a forbidden packet. After a removal the log is an ordinary one again |

A promotion must not change access, so a pair counts only while both have the same networks and tags. That is derived, and not enforced by refusing edits,
since an edit that takes something away must always land. Changes that race with the removal follow the promotion as they follow a replacement.

The shared address is in the log, so the machines need no settings, and `phone show` can name it anywhere.

## Who leads

VRRP alone cannot see a hung daemon, a lapse or a removal, and it gives two leaders wherever a firewall drops it.

| option | why not, or why |
|---|---|
| keepalived as the daemon's child | Every laptop's daemon would need raw sockets, and a hung daemon cannot lower its own priority |
| keepalived's `track_script` | A process for each check, and only a yes or a no |
| **A small process that asks the daemon ten times a second, and writes a priority to a tracked file** | Chosen |

The daemons also hear each other over the authenticated channel, and one abstains while the other leads. That costs 1 s of every failover:
a removal, which skips it, pauses traffic for 0.7 s, and a death for 1.8 s. It buys one leader where VRRP is dropped, and no takeover when only keepalived is starved.

A hung or lapsed machine lowers its priority and does not give the address up, because it may also be the LAN's router, and its partner may be no better.

Remote members ask both machines when packets have gone unanswered for 0.5 s, and every 10 s while a pair is in use. Announcing a takeover was rejected:
the standby does not know who was talking to the gateway, and telling all 9,800 devices makes every flap a storm.

## Open connections

A gate resets a TCP connection whose opener it does not know, since the rules depend on that. The gate already kept notes for its own restarts, so the leader now sends them to its partner.
The partner takes no note about its own sockets, and judges each by the rules again.

## What failed

Most rows were found by the stories in `e2e/gateways`. Each gives the pause before and after that change alone, from single runs.

| wrong guess | what happened | fix | before | after |
|---|---|---|---|---|
| The longer holder should win | A gateway that had been cut off took the lead back, with stale phone sessions | A holder's claim is dated 8 s after it last heard its partner, and a successor has a higher priority | 8 s for phones | 0.6 s |
| Only the gate needs to know who leads | A daemon that woke sent one packet to a phone, which followed it | Nothing is sent to a phone without a verdict from the last second | 15 s | none |
| A muted handshake does no harm | The next one waited for WireGuard's timer | A new leader forgets its phones' sessions first | 5.5 s | 1.1 s |
| A machine that wakes should always listen for 3 s | A second fault in that time waited | It stops once it has heard its partner | 2.7 s | 1.8 s |
| keepalived should repeat gratuitous ARP | A machine that could send but not hear drew the LAN back each second | Only a leader that hears its partner, or took over from it, repeats ARP | 1 ping in 40 answered | 1.7 s |
| A removed gateway gives the address up | Nobody tells it, so it went on contending, and outranked the next standby | A machine with no links ranks below all that work. Later it was [told](bugs/removed-gateway-carries-removed-phones.md) | | 1.8 s |
| One call reaches a phone | Its answer went to the machine that had just returned | A call on the LAN is repeated after 0.5 s | 5.1 s | 0.5 s |
| A leader that answers over the mesh works | With an uplink each, a leader that had lost its LAN kept the standby from taking over | A machine that gets no frame, even when it asks ARP, counts as lapsed | no failover | 3.6 s |
| Listening on while the partner is silent would shorten that | It gained nothing. The time went in closing a packet socket after each ARP request, which waits for every processor | The socket closes in the background, which gave 2.4 to 3.0 s. Two fewer polls gave the rest | 4.8 s | 2.3 to 2.7 s |

An independent tester (a model) found the leader that had lost its LAN, and three worse faults: [the wrong LAN](bugs/pair-member-carries-on-the-wrong-lan.md),
[an idle standby that returns](bugs/idle-standby-takes-the-lead-on-its-return.md), and [a withdrawn one](bugs/withdrawn-standby-forwards-in-the-clear.md).

## Measurements

`go test ./e2e/gateways -v` prints the longest pause of four pings after each fault.
These are from five runs of four stories at once on three cores of a busy machine, before the last three rows above were fixed.

| fault | median | worst |
|---|---|---|
| the machine dies | 1.8 s | 1.8 s |
| the same, with VRRP dropped | 1.8 s | 2.0 s |
| the daemon hangs | 1.8 s | 3.0 s, for a phone. 1.8 s in five more runs with the repeated call |
| the daemon is killed | 1.8 s | 2.0 s, and 2.6 s in those five more |
| `qmesh failover` is killed | 1.0 s | 1.1 s |
| the leader is removed | 0.8 s | 1.3 s |
| the same, with no uplink | 0.7 s | 1.1 s |

An open TCP connection waits for its next retransmission, which took up to 3.4 s.

In three runs of the final code, with five stories at once, one hung daemon paused traffic for **11.6 s**. The other machine had returned from an outage a few seconds before.
Every other pause in those runs was under 2.1 s.

That story was later looped on a very busy machine. None of 130 takeovers from a hung daemon took over 2.9 s. Of 135 from a dead machine, one was starved by another job on its cores.
Three more, in separate meshes, took 4 to 7 s and ended at the same instant, so they had waited for something of the host's. Their logs shared a disk, and [keepalived waited for its log](bugs/stuck-log-holds-up-a-takeover.md).
That fault is proved and fixed. That it caused these pauses, or the 11.6 s, is only likely.

A leader was also removed and left plugged in, three times. It never took the address again, though its partner died, its daemon was killed, and it restarted with no member in reach.

## Knowing its LAN alone

A member that was moved while its partner was down carried on the wrong LAN, since only the partner could disprove its saved verdict.

| option | why not, or why |
|---|---|
| Wait for the partner after each start | A power cut that kills the gateway would stop the clinic, which is the case that a standby is for |
| Remember the router's MAC | Replacing the router, which is often the switch too, would stop both members. An imaging LAN has none |
| Require most remembered machines to match | A router that forgets its DHCP leases in a power cut renumbers most of them |
| **Any one remembered machine at its old address** | Chosen. The router, a scanner or the partner will do. A visitor would need the same address at both clinics. Virtual routers' MACs are left out, since every site has the same |

These were weighed, and only the last was built.

## What is left

- The lead does not move for a failure of only the leader's uplink. The partner relays the leader's tunnels after 0.5 s, which is sooner than a takeover could end.
- The standby's thief has the key that the phones know. A key that belongs to the pair would let the gateway keep its own, but phones that are already enrolled would all need a new code.
