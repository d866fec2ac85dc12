# Guarding only what is the mesh's

## The problem

The [first guards](failing-closed.md) judged a packet by its addresses alone, and were tested only for leaks. Ordinary set-ups, built in namespaces, broke:

| set-up | what stopped |
|---|---|
| the clinic's router is a member, and the gateway stops | every other machine's internet, DNS and DHCP |
| any member on the clinic's LAN, and the gateway stops | the printer beside it, after 15 s |
| a server joins | its bridged guests, and its own LAN address for remote members |
| a home has a routed subnet's numbers | dhcpcd's renewals, and a resolver one router away |

`status` said nothing in most of them. Names also leaked to an IPv6 resolver, and to any resolver once udev had given the bridge `qmesh-names` a MAC, which takes its carrier.

An exception for each row would have left the next one. The missing rule is that a fenced address does not make a packet the mesh's: it
also matters who began the flow, and whether this machine only passes it along a link. [The manual](../docs/reference/guards.md#what-is-guarded) states it.

## Telling an answer from a new flow

Routing happens before connection tracking can say which a packet is. But a program that wants the mesh leaves its source address to the kernel,
so its look-up is from 0.0.0.0, while an answer already has a source. Routing therefore keeps unbound look-ups in the mesh and lets the others reach a clashing LAN, and
the filter passes only those that are replies. The price is that only the filter stops a socket that is bound to an address.

dhcpcd renews through a raw socket, whose look-up has a protocol and no ports. It gets a rule of its own, and the filter passes only ports 68 and 67.

For a machine behind this one, a mark steers the reply. UDP is left out unless the port is published: a LAN that guessed a
container's port could otherwise make its datagrams for the mesh into replies.

## The link that holds the suffix

A bridge with no ports has a carrier only until something sets its MAC, and not every kernel has dummy links. A pair of veths keeps its carrier.
The price is that a dhcpcd that manages every interface gives them link-local addresses, as it does any veth. I expected turning ARP off to stop that,
and it did not. A bridge that is made with its own MAC, which udev would leave alone, has no carrier from the start.

## How long a proof lasts

| option | the gateway dies | a virtual machine is moved to a LAN with the same numbers |
|---|---|---|
| 15 s, as before | the clinic's members lose their LAN | leaks for up to 15 s |
| until the carrier drops | nothing | leaks for ever |
| **until the carrier drops, or the router's address or MAC changes** | nothing | leaks until the next look |

Only the first and last were built. A silent router ends nothing, since it is often the gateway. The first draft compared only MACs, so a new LAN whose router
had another address looked like a silent one, and stayed proved. A proof does not outlive a reboot, because a machine can be carried anywhere while it is off.

## A resolver at a fenced address

A home's modem at 192.168.1.1 and a clinic's name server at 192.168.1.1 look the same in `resolv.conf`. Sending DNS to the mesh leaves the first user with no names at all, and
cannot be put right at home. Sending it locally leaves the second with an easy fix, the server's unique address. So it goes locally, and `status` says so.

## Doing nothing when nothing has changed

Every announcement from the kernel used to cause a survey and a new plan. With 8,960 subnets beside 10,000 other routes that cost 87% of a core, and a repair took 13 s.
An announcement now counts only if it is of a rule, or of a route, address or link that touches the fence or a default route. A turn with no news takes 0.1 ms.
One run of real daemons, on a busy machine, gave:

| | share of a core | context switches a second |
|---|---|---|
| those subnets and routes, idle for 60 s | 0.4% | 40 |
| the same, with an interface made and deleted every 0.6 s | 2.1% | 473 |
| no subnets, idle | 0.1% | 35 |
| the same in userspace mode, which has no guards | 0.1% | 24 |
| the watch alone, idle | under 0.1% | 5 |

The daemon put 17,922 flushed routes back in 0.7 s. Other interfaces are still not free: each announcement has to be read, and the transport has its own look at them.

The frequent survey had hidden a fault. After a netlink socket overflows, the kernel reports that once, and then drops every announcement in silence until the socket is empty.
An interface that was set down while the backlog was being read stayed down. The socket is now emptied before the survey, and everything is checked once a minute regardless.

## What the random hosts found

`TestOnRandomHostsTheGuardsStopTheMeshsPacketsAndNoOthers` draws a host from bridges, containers, a routed LAN, a second uplink, three real DHCP clients and
`rp_filter`, and lets each network clash or not. Every flow must work first without qmesh, and then with the daemon, with no process and with the watch, while nothing for the mesh reaches a neighbour.
At the end it removes the guards, and must see a leak.

Every set-up in the table above worked by then, and I expected it to pass. Three of the first six hosts lost a published port. With `rp_filter`, the kernel looks up the way back to the LAN,
and finds the mesh. That look-up is the same as a container's new connection to the mesh, apart from the mark, which it uses only under `src_valid_mark`.

| option | why not |
|---|---|
| route forwarded packets to the LAN, and have the filter mark those for the mesh | a flushed firewall would then leak a container's traffic |
| set `src_valid_mark` on the machine, as wg-quick does | it changes how other programs' marks are treated on every link |
| **set it on an uplink that clashes** | it stays set afterwards |

One of those hosts also showed the UDP answer that is described above, which stays a limit. Seeds 1 to 16 now pass: 96 hosts with 2,263 flows, some of them on the clinic's own LAN with its gateway killed.
The older test leaked nothing in 209,200 tries on seeds 2 to 13. The first guards fail on all six hosts of seed 1.

That test had counted a datagram as astray when a laptop had been given 192.168.1.9 and sent to itself. The machine's own LAN address is now its own, so it no longer does. A member's address still counts.
