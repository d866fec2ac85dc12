# Relayed traffic kept signatures apart

`scenarios/full-relays.yaml` showed it.

## What happens

Eight laptops behind hard NATs each send 1 Mbit/s of UDP to another, and three hubs of 1 Mbit/s relay it. About 70% of it is lost.
An admin then proposes a removal. The proposal stayed at that admin's site for 77 s, and reached no hub until 17 s after the laptops had stopped. The next admin's `approve` said that no such change waits.
The promise of 30 s starts at the fifth signature, so it was not broken to the letter. But the thief stayed in for as long as the load lasted, and a thief who is still a member could make such a load.

| run, once each | outcome |
|---|---|
| as above, with the load never ending | the proposal took 25 s to reach the second desk. All five admins then signed, and their signatures had not met when the run ended 16 s later |
| the same at 518ad1ca | the signatures met, and the cut-off took 8.8 s. The entry was saved, and was not accepted by the end |
| the same with each hub's `--uplink` given | the cut-off took 6.9 s, and the entry was logged |
| three removals, while one hub withholds, hubs restart and some sites lose their UDP | none of the three got its second signature within 30 s, with `--uplink` or without |
| the same without `--uplink`, and all five admins at one desk | every order got out. The last device took up to 29.3 s, a laptop that had just lost its UDP. The clinics took 10 s |

The machine was busy, but the desks waited for a core about 3% of the time, so this is not starvation. One run of each cannot say whether 518ad1ca is better.

## Cause and fix

A congested hub held its control traffic to a budget, but tunnels always went. So relayed data kept the router's queue full, whatever the hub saved elsewhere. A complete order survives that, because it is one datagram that checks repair.
A proposal and its first four signatures go by links, which back off under such loss.

An overfull hub now [gives each member a ration](../late-hubs.md#relayed-data), which the senders keep to as well. A sender that ignores it can still fill the hub's downlink.

The tests are `TestAnEntryCrossesHubsThatRelayedDataOverfills` in `internal/proof/sim/reach`, and `TestARationHoldsHeavySendersBackUntilItEnds` in `internal/network/transport`.
