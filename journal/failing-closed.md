# Failing closed on a machine that others configure

## The problem

The first version put its routes in the main table, with `unreachable` twins, and gave way to any local network. Run in namespaces
against a router that counted cleartext, it leaked when DHCP supplied a /32, when another VPN added a rule, when a route had two next hops,
when the LAN used a mesh address, and after every boot. Once the packets reached the removed device. Each case had the same cause:
the plan believed the neighbourhood, and DHCP writes the neighbourhood.

So the log alone now says what is fenced, and the neighbourhood can only earn narrow openings.

## Where the routes live

`experiments/guards/placement.sh` tries five places, with nothing running to repair them. Each cell is where a member's packet went.

| place | DHCP /32 | rule at 5270 | rule at 10 | wg-quick | harm to others |
|---|---|---|---|---|---|
| main table, as before | LAN | VPN | VPN | mesh | |
| own table, rule at 30 | mesh | mesh | VPN | VPN | |
| rule at 1 | mesh | mesh | mesh | VPN | wg-quick loses the LAN |
| rule at 0 | mesh | mesh | mesh | mesh | wg-quick loses the LAN |
| the kernel's local table | mesh | mesh | mesh | mesh | |

A rule that names no priority gets one less than the second rule's, so it always lands ahead of ours unless ours is at 0. At 0 or 1, both of
wg-quick's rules get 0, in the wrong order. The local table looks best, but no rule can come before it, and the daemon's own port needs
one: a routed subnet usually holds its gateway's endpoint. I chose 30, moving ahead of any rival. A rule ahead of ours is then one of the things
that defeat routing for a moment, and that the filter is there for. In the wg-quick column this is worse than the main table was, but only
with no qmesh process alive and the firewall flushed.

Three kernel details shaped the rest:

- **Openings that die with the daemon.** Its port is in the ephemeral range, so after a crash any program may get it. A proof must not outlive it either.
  `lookup 115 suppress_prefixlength 32` discards every successful answer, but cannot discard `unreachable`, which is the answer only once the interface has gone.
  Everything behind that rule ends with the process, with no code having to run.
- **A fenced router.** The kernel checks a next hop through the rules, and skips routes of global scope when it does. So ours have that scope.
- **ARP.** Under `rp_filter` the kernel answers ARP only from hosts that it would route to on that link, so some rule must lead to a clashing LAN.

## The filter

Repairing a flushed table leaves a gap, however short. A table with an owner cannot be flushed, but goes with
its process, and the flag that would keep it needs Linux 6.9. So there are two, and a packet must pass both. The live one tells the lasting one of
an opening through the top byte of the mark, which again makes the opening die with the daemon.

My first version marked a packet only if its address was fenced. When a route was added, the two tables disagreed for 40 ms, and an existing test
lost two pings. Openings now ignore the fence.

People save their firewall with `nft list ruleset`. My first tables broke that twice: the file could not be loaded while the daemon owned a table of that name,
nor at boot if a rule named a link that was absent, and then the owner's whole firewall failed with it. Links' numbers are now disguised, so that `nft` prints no name.
Live tables have a random name, which I expected to cure the rest. It does only once the daemon has restarted.

For names I rejected iptables' string match. It is one rule, but `nft` cannot load back what it prints for such a match. There are 155 plain rules in its
place, one for each offset, which only packets to port 53 meet.

The rules are not free. A 64-byte datagram to a neighbour over a veth took 5.9 to 6.1 µs of CPU with no daemon, and 7.1 to 7.9 with one
(the best of 15 batches of 20,000, twice, on a machine with a load of 170). `qmesh guard` took 107 to 198 ms, and 316 to 363 with 1,400 subnets.

## The watch

A one-shot unit at boot was the first plan. But with the daemon stopped, one firewall reload and one VPN, days apart, would undo both guards, and a clashing
LAN would have no DNS. `qmesh guard --watch` is the daemon's own loop with no interface. It costs a process, of 21 MiB when no daemon shares its pages.

## Proving a link

| option | why not |
|---|---|
| the gateway answers on the LAN, as the transport already knows | a hostile router can forward that port to the gateway's public address. An idle pair also checks nothing |
| a new port with its own MAC | a new hole in each gateway's firewall, and a reply to a broadcast does not pass a laptop's |
| broadcast on the beacon port, answer on the authenticated channel | chosen. It needs no cryptography of its own |

The test copies the question, unchanged, onto the gateway's public link.

A proof first lasted 15 s, so a gateway's death cut its LAN's members off from that LAN. [It now lasts as long as the link](guarding-only-the-mesh.md).

## Firewalls

Reading other programs' rules cannot tell what they do, and I first wrote a fixed warning for Tailscale that stayed after its advice was taken. Counting packets
before and after all other chains works for any firewall, and cannot cry wolf. The rules are read only to choose the wording. With the real ufw and firewalld,
typing what `status` printed made the mesh work in two rounds. That run also showed drops from before a reload being blamed on the rules after it.

## What the random test found

`TestNothingLeavesInTheClear` makes 60 moves while a laptop sends every millisecond. With no guard, seed 1 gave 2,999 packets in the clear, 740 names and 1,495
strays in 2,996 tries. Its first run with the guards leaked 6 names: the watch let go as soon as the daemon's table existed, before it was full. A table now
ends with an empty chain, `ready`, and the live table is written before the lasting one is remade.

Seed 19 then leaked 865 names. I had written the rules for names in batches, to fit a container's socket, and the daemon was killed between two of them.
A table is now one transaction wherever the socket can hold it.
Seeds 2 to 41 then passed: nothing leaked in 707,296 tries with one guard or both, and every run with none leaked.
