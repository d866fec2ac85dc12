# Forward secrecy for control datagrams

## The problem

A control datagram is encrypted under a key that follows from the two devices' lasting keys. [Whoever has recorded some, and later steals either device, reads them](bugs/stolen-key-opens-recorded-datagrams.md).
Tunnels and links are not affected, and nor are group secrets that are passed on. Votes and orders end in the log, which the thief has anyway.
So what a recording adds is history: which addresses that device looked up and was told, and the health reports and enrolment requests that it handled.

Any cure must keep two rules, because the cut-off outranks it. An order never waits for an exchange of keys, and no order is lost because one end has lost its keys.

**A design that keeps both was built, works, and was left out.** It makes a hub's start about a fifth heavier in bytes, and hides only a part of the datagrams.

## What no design can hide

Take a hub that has just restarted, and a thief who has its disk. They hold the same bytes. So whatever the hub can open before it has sent anything, the thief can open too.
Its callers do not know that it has restarted, and their first order must open. The same goes for the checks and probes that find a way for that order.
Keys on disk that are erased in time only move the problem, since a hub that is restored from a backup then opens nothing.

The same holds for the group secrets in the log, which a voucher must open days after they were made, with only its disk.

That leaves look-ups, records, leases, votes, reports and enrolment, which can bear a round trip.

## Options

Only the last was built.

| option | why not |
|---|---|
| Short-lived keys in the address records | A device calls the hubs before it has any record, and a record outlives its owner's restart. The sixth release also refuses a new field |
| A hash ratchet for each pair, on disk | It needs a write before each step at both ends. A restored disk is behind, which a ratchet can mend, but a lost one has only the lasting key. If the chain starts from that, so can the thief |
| Keys exported from the pair's link | They cost nothing. But a lone device checks four hubs and links to one, and look-ups go to any hub |
| A handshake for each pair, with messages held until it ends | Twice the X25519 work, a queue for each caller, and a round trip before the first lease |
| **One short-lived key for each daemon, and envelopes** | Below |

## The design

It is [a patch](../experiments/forward-secrecy/envelopes.patch) of about 470 lines, and 300 of tests.

- Each daemon has an X25519 key that is only in its memory. It makes a new one every 12 hours, and keeps the last.
- A private message is encrypted to the two short-lived keys, and that envelope travels in the usual datagram. So relays, the kernel's sorting and the bars see no change.
- **Nothing waits.** A device that knows no key of its peer's sends the message bare, behind an offer of its own key. The answer is already in an envelope.
- **Nothing is lost.** A device that cannot open an envelope sends it back with its present key. The sender can open its own envelope, and sends the message again. So it keeps no copies.
- A replayed offer could point a pair at a dead key, and so stop its leases. So only a later date displaces a key, or else a returned envelope, which no replay can make up. A clock that has gone back then costs one round trip.
- A device names no key to a stranger. So one that is restored from before a member joined still hears that member.
- Offers begin with format 6. Until then a peer may go back to the sixth release, which would drop envelopes without a word.

## What it costs

These are runs of [a swarm](../experiments/forward-secrecy/callers.yaml) of 2,254 devices and five hubs, of which two die. The first two columns were taken in turn, on a machine whose other load was twice its cores or more.
Bytes and messages are the mean of the hubs. Processor time is inflated by that load, and is the least sure.

| | without, at b05549b5 | with envelopes | and quiet offers |
|---|---|---|---|
| the start: MB | 13.7, 14.2, 14.8 | **16.6, 16.8, 16.8** | 17.7, 18.9 |
| the start: thousands of messages | 63, 68, 71 | **73, 74, 75** | 76, 82 |
| the start: cores | 0.31, 0.36, 0.37 | 0.39, 0.39, 0.38 | 0.41, 0.46 |
| the last lease, s | 4.0, 4.9, 4.8 | 4.9, 4.3, 5.1 | 4.9, 4.5 |
| 5 s with a removal: MB | 2.82, 2.84, 2.85 | 2.96, 2.95, 2.92 | 2.87, 3.01 |
| its cut-off, s | 0.70, 0.63, 0.67 | 0.54, 0.68, 0.58 | 0.66, 0.69 |
| 16 s after two hubs die: MB | 24.1, 19.5, 21.1 | 23.3, 23.2, 24.0 | 20.6, 24.8 |
| the same: cores | 0.48, 0.39, 0.43 | 0.44, 0.44, 0.45 | 0.39, 0.49 |
| its cut-off, s | 1.31, 0.87, 0.97 | 0.96, 0.93, 0.98 | 1.31, 0.94 |
| the largest hub, MiB | 232, 223, 229 | 225, 216, 228 | 217, 227 |

An envelope adds 38 bytes, or 70 until the peer has answered, and takes 0.8 µs to make. Each pair costs one exchange of 63 µs, two more datagrams and about 200 bytes of memory. For 2,000 callers that is 0.13 s and 0.4 MB.

These are single runs of real daemons, or tests:

| case | result |
|---|---|
| [All four hubs restart](../experiments/forward-secrecy/hubs-restart.yaml), 1 s before a removal, twice | Cut-offs of 182 and 167 ms, against 176 and 162 |
| `thin-hubs`, at 256 kbit/s | The worst cut-off took 5.3 s, against 5.5 |
| Restarts, replays, wrong clocks and six weeks asleep, at random | In 12 histories of 80 steps every message came at the first try. The thief read only a device's first after each start |
| An order to a restarted device whose answers are all dropped | It opens |
| A mesh of the sixth release that upgrades and switches | `TestAHalfUpgradedMeshSwitches` passes, with a laptop that stays on that release past the switch. So does the test with a whole site that does |

## Wrong guesses

- **That the handshakes would be the cost.** The bug's first entry ruled this out for that reason, untried. They are about 2% of a hub's processor time in the start. The cost is in bytes, because most private messages are small.
- **That the offers were most of the rest.** [Quiet offers](../experiments/forward-secrecy/quiet-offers.patch) pass the hub's node by, and get no answer unless they are repeated. They gained nothing, and two runs cannot say whether they lost.
- **That the answer to a first message is always hidden.** A daemon opens a new peer's first datagrams side by side, so the question can pass its offer. So can the network reorder or drop the offer, and someone on the path could drop every one. The patch protects against a recorder, and not against that.

## Why it is left out

No cut-off was slower. But a hub pays for each new caller, and [hubs that took on dead hubs' callers](where-the-time-goes.md#why-the-last-ones-were-last) are what broke the 30 s among 100,000 daemons. That run could not be repeated with the patch.
A hub's budgets also count a message before it is put in its envelope, so a thin hub would send more than it thinks, and the network simulator would not see that.

For this price the thief would lose a history of addresses and reports, and no user's data is in either. Orders, checks, probes and first messages would stay as they are.

To take it up, first count the envelope in `Packet.Size`, and let it share the datagram's nonce and tag, which would save 28 of its 38 bytes. Then put the offer in the datagram that it goes with.
