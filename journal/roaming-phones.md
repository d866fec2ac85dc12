# One code for the clinic's Wi-Fi and for mobile data

## The problem

A stock phone stopped working as soon as it left the clinic. Its code named the gateway's LAN address, and most gateways are behind a carrier's NAT, where no port can be forwarded.
It also resolved no mesh name, and its code was full at about 140 subnets. The phone had to go on working on the Wi-Fi with the uplink down.

## What the apps do

These facts are from the sources of wireguard-go, wireguard-android and wireguard-apple. Neither app was run.

- One address belongs to one peer, and one peer has one endpoint. Nothing fails over.
- Both apps call `DisableSomeRoamingForBrokenMobileSemantics`, which fixes the endpoint of every peer that has one.
- Android calls it once, at the start. **iOS calls it again at each change of network,** and so also fixes an endpoint that it has learnt. It forgets that when the phone goes offline, or the tunnel is switched off.
- Neither starts a tunnel while an endpoint's name does not resolve.
- `DNS =` takes every look-up. iOS matches the empty domain, and Android's interface has no way to name one.

## Finding the gateway

| option | why not, or why |
|---|---|
| The endpoint is a hub | A scan for the next room crosses a thin uplink twice, and stops with it or with that hub |
| The endpoint is a name, or the router redirects a hub's address | Every router needs a change |
| Two codes | Staff must choose, and a hub that dies needs a third |
| A hub is a second gateway | Every hub could read every clinic's phones, and an address still belongs to one peer |
| **A gateway peer with no endpoint, beside rendezvous peers that have one** | Chosen. Android needs no touch. iOS needs at worst the one switch that two codes would need |

No code can do better on iOS. After a change of network, every peer that has ever been heard sends to one fixed address. A LAN address is dead on mobile data, and a public one is dead with the uplink down.

### The rendezvous peers

| choice | the other way | why |
|---|---|---|
| They make real sessions | Read each initiation, and never answer | An unanswered peer sends 176 bytes every 5 s, or 3 MB a day. A session with a keepalive every 15 s is 0.6 MB. Both figures are computed |
| Their keys are other encodings of the device's X25519 key | New keys in the log, or a private key that anyone can derive | The log needs no change, and a standby or a restored gateway has them already. With a public private key, a thief could forge any phone's initiations |
| A hub relays for an address only after a fresh keepalive from it | Recognise a gateway's handshakes by their MAC | That MAC needs only a public key, so the hub would be an open relay to every clinic, and could not stop for one phone |
| Relayed packets begin as WireGuard's do | A new type of packet | Every queue already puts those last, in the kernel too |

### Choosing a way

My first design ranked the ways at the gateway, and kept track of which hubs were alive. The app makes that needless: it takes the first copy of an initiation, and drops the rest as replays.
So the gateway sends each call by every way, the LAN 100 ms ahead, and follows the response. That also suits an iPhone, whose response comes by its fixed way whichever copy it took.

## Names

| option | why not, or why |
|---|---|
| The gateway is the only name server | A dead gateway takes the phone's whole internet |
| A public resolver comes second | The product would contact an outside service, and tell it mesh names. `--dns` allows it |
| The gateway refuses other names, so that the phone asks its next server | Every ordinary look-up would then rest on the next server, and on how each system treats a refusal |
| **The gateway, and then each hub, answers mesh names and forwards the rest to its own name server** | Chosen. A rendezvous peer carries the hub's look-ups, so they are encrypted and need no gateway |

The price is that a phone which reaches none of the three has no DNS, that all three can see what it looks up, and that a hub can lie to it about a mesh name.
Any second server could do that. A hub at least needs its key, where any Wi-Fi can forge a public resolver's answers.

## The size of the code

Listing the three private blocks is short, but a Wi-Fi's own narrower route [can win over them](bugs/phone-let-in-later-sends-in-the-clear.md). So the code lists as many subnets as fit, one by one, and up to 16 wider prefixes cover the rest.
First come those that the phone may use, and then the numbers that routers come with. From `go test ./internal/device/gateway/phone -v`:

| subnets | numbered by a plan: only covered | numbered at random: only covered |
|---|---|---|
| 140 | 12 | 18 |
| 1,400 | 1,275 | about 1,000 |

## What failed

To spare the uplink, a gateway tells a hub to stop reporting a phone that is on the LAN. The stories passed, and a simulation with random events then found both rows.

| wrong guess | what happened | fix | before | after |
|---|---|---|---|---|
| A hub sees every move | A phone visited the clinic while its uplink was down, and left again. The hub saw the same mobile address as before, and was told that the phone was at home | A source counts as the clinic's only once the LAN has heard the phone between two sightings from it. Any other that returns after a silence is a move | 152 s | 17 s |
| An idle phone needs a call only once its session has ended | The phone may start a handshake meanwhile, which the call can spoil | The call comes one keepalive earlier | 2.3 s | 1 s |

In one seed of 300 an idle phone on the Wi-Fi was left on a hub. I blamed a late packet, and added a keepalive by the winning way, which changed nothing there.
The calls came from the gateway's previous tunnel, which had taken a sighting after it closed. The keepalive stays, since a late packet could do the same.

## Measurements

The longest pause after each event. The stories are `go test ./e2e/gateways -run 'OneCode|IPhone' -v`, on TUN behind kernel NATs, in five runs on three cores of a busy machine.
The simulation is `TestAPhoneFindsItsGatewayAfterAnyEvent`, with 300 seeds. Its phone has been idle, its gateway only answers, and half of its clinics are on satellite links.

| event | stories, under traffic | simulation, worst |
|---|---|---|
| the phone leaves or returns | 3.5 to 13.7 s | 17 s |
| it returns to a clinic with no uplink | 4.1 s | 16 s |
| its hub dies | 3.1 s. Within 15 s of a move, when the other hub has yet to hear the phone, 7 to 15 s | 33 s |
| the tunnel is switched off and on | 0.05 s | 2.5 s |
| the gateway dies, and its standby takes over | 1.6 to 2.0 s | |
| the gateway restarts | | 3 s |

An idle phone at the clinic costs its uplink 1.25 MB a day (`TestAnIdlePhoneAtTheClinicCostsLittle`). Away from the clinic, it also tries the LAN's peer every 5 s, which is 3 MB a day of mobile data. Its battery was not measured.
