# Guards on Windows, with no Windows machine

## The problem

Most laptops run Windows, where qmesh had only routes. The routes go with the daemon, so at boot and after a crash a clinic's traffic followed the default route.
No LAN could prove itself either, and a laptop at its own clinic routed its gateway's endpoint into the tunnel.

Wine opens no filtering engine, loads no Wintun and adds no route. So the design had to put nearly all that can be wrong into code that runs anywhere.
**Nothing here has run on real Windows or on a Mac.**

## The filters

`winfw.Filters` is a pure function of the plan that Linux uses. Every block is persistent, and has a twin for boot time. Every opening that
needs a watcher is in a dynamic session, which Windows ends with the process. The filters have no provider, since Microsoft's pages disagree on whether a provider with no service is disabled at boot.

| layers | verdict |
|---|---|
| those for packets alone | they have no direction of flow, so a clashing LAN's calls could not be answered, and a refused connection would hang |
| those for flows (ALE) alone | they name the local address's interface, so on a weak host a flow of the mesh address could use another link |
| flows for the fence, packets for the mesh address, and forwarding | chosen |

## Replacing them with no gap

| option | verdict |
|---|---|
| WireGuard's firewall package | its filters block everything, and end with the process |
| a transaction | it covers one session, and the persistent and dynamic filters need one each |
| two sublayers, used in turn | each proof would rewrite every persistent filter |
| a safe order | chosen |

Add the new filters from the heaviest down, and then delete the old from the lightest up. At each step the table holds one set whole, and the heaviest part of the other.
So the heaviest filter that matches a packet is that packet's deciding filter in one of the two sets. A crash half way is harmless for the same reason.

A filter's key is a hash of its contents, with its weight and lifetime. So a repair needs only the list of keys.

The daemon's ports are opened by a hard permit, as WireGuard does for its service. A Defender Firewall rule would need COM, would outlive the daemon, and is ignored where group policy allows no local rules.

## Proofs

Three things were missing.

- **Signs of a move.** Neither system counts a link's carrier changes. `netmon` counts the losses that are announced, so a proof ends with its process. Routers and their MACs now come from the system. The survey used to guess that the first host was the router.
- **A way to the gateway.** These systems have no socket marks. A route for the gateway's address would let every program reach that address in the clear on macOS, and binding the socket to one interface would lose the others. So each datagram for a LAN names its link, with `IP_PKTINFO`.
- **Hubs' names.** A home's name server may be fenced. The daemon asks it from a socket that is bound to the LAN's address.

## Removals on one socket

Linux sorts one port's datagrams among several sockets. On Windows a second socket on the port gets an undefined share of them, and a second port needs its own NAT mappings and a change on the wire.
So the port stays one socket. Its reader already did nothing but sort. On the way out, removals and leases now take a lock that stops new writes, and the send buffer is 64 KiB in place of 7 MiB.

Under Wine, 8 writers filled a link of 10 Mbit/s while 40 removals were sent. The queues there are Linux's, and each row is one run.

| | median delay | longest | bulk rate |
|---|---|---|---|
| before | 2,032 ms | 2,305 ms | 9.69 Mbit/s |
| the lock alone | 1,960 ms | 1,964 ms | 9.69 Mbit/s |
| the small buffer alone | 124 ms | 1,009 ms | 9.69 Mbit/s |
| both | 40 ms | 43 ms | 9.69 Mbit/s |

No test keeps this. What the small buffer costs on a fast link is not known.

## What the tests show

| test | shows | does not show |
|---|---|---|
| `winfw`'s model | 53 flows under 11 plans: with the daemon, without it and at boot. Each step of the 144 replacements among those plans and none | that Windows arbitrates as its documents say. The flows restate Linux's promises, whose own tests need a kernel |
| `.ci/wine/tun/story` | which filters and routes the unchanged program asks for, decoded by MinGW's headers, through a crash, two kinds of move and a stopped engine | that Windows accepts them, or blocks anything |

No test covers the look-up of a hub through a fenced name server on Windows, apart from its filter.

## What went wrong

The first version called WFP through `github.com/tailscale/wf`, the only Go library found that sets persistent filters. The daemon died in one of its first six runs of the story.
The library's allocator does not align, so after a program's ID it writes a structure at an unaligned address, and Go's runtime stops if the collector is marking just then.
The library also cannot list boot-time filters, and panics past 102 conditions. So qmesh has its own bindings for eleven calls, and the stand-in checks their layout. The story then passed with the collector at `GOGC=1`.

The story's first version passed with `IP_PKTINFO` switched off: the proof came although the laptop could no longer send to its gateway. The story now holds the proof back, and needs the tunnel to work without it.

An early draft copied Linux, and turned the tunnel off when the filter failed. Linux then has its second guard. On Windows, off meant no routes,
so a stopped filtering service would have sent everything in the clear. The tunnel now keeps its routes and drops what they bring.
