# Asking the owner, in place of guessing which network is meant

## The problem

Five open leaks had one cause. An address such as 192.168.1.1 can mean a clinic's machine or a home's, and the guards tried to work out which.

| the guess | what it leaked |
|---|---|
| a fenced resolver is the LAN's, unless something shows that it is the clinic's | a clinic's queries, until the resolver had once answered through the tunnel; always on a LAN with the same numbers; and whenever dhclient's settings were in an unusual file |
| a wider network leads to a gateway's subnet, unless the gateway remembers a narrower one | the subnet's traffic, to the uplink, if the subnet's port had never had an address |
| a device that knows no range has one of the two default ranges | whatever it forwarded to a chosen range |
| under a suffix of one label, a name in an unknown network is public | that name, over TLS |

Each had been patched two or three times. For resolvers the daemon read the leases of five DHCP clients and the settings of two, sent probes through the tunnel,
kept two lists on disk and ran two timers. Every patch added evidence, and a tester then found a set-up in which that evidence was wrong.

## The rule

What the log fences is closed. Only a gateway's proof, what that proof has shown, or the owner's word opens it. The word is `qmesh local`, a small file in the state directory,
so that the boot guard, the watch and the daemon all obey it. A flag of `qmesh up` would have needed a restart and an edit of the unit's settings, by someone who has no DNS.

## Resolvers

| option | why not |
|---|---|
| more evidence | none can be enough. A resolver that the user named and the same address from DHCP give the same files |
| open only the router on the link | a clinic's resolver is usually its router, at the address that a home's router has |
| open until the next move, as a sign-in does | staff would run it every evening, and few of them have root |
| **closed until the owner says otherwise** | chosen |

The cost is real: a laptop at a home with its clinic's numbers asks the clinic's resolver, and has no names if the clinic has none at that address. One command at enrolment ends that.

Closing also made a new fault, which would have been worse than the leak. A laptop that knows its hubs by name could not find them, and would hear of no removal.
So the daemon asks a withheld resolver itself, from the marked socket that the guards pass. It knows that a resolver is withheld because the kernel picks another source address with the mark than without it.

An independent tester (a model) found a second fault. A proof ends when its gateway is removed, and at a reboot, so removing a stolen gateway took DNS from every computer at its clinic.
I had seen the reboot and written it down as a cost, and had missed the removal. A machine now remembers the router's MAC from each proof, and asks the clinic's resolver on a link where that MAC answers.
A MAC can be copied by someone who has been at the clinic, so it opens DNS alone, on that link, and only while a process watches for a move.

## A gateway's subnets

Only a network or route that holds served hosts alone leads to them. That needs no memory, so the saved links and their rules for renumbering are gone.
A gateway that routes a part of its LAN now needs one command. Exempting a gateway with only one port was rejected: an unplugged USB adapter or a VLAN that is not up yet leaves no trace either.

## A device that knows no range

| option | why not |
|---|---|
| keep the ranges in `identity` | the last release could not open that file, and existing backups lack them |
| fence every private range | the fence also drops what comes from those addresses, so it would lock out an admin who connects from another VLAN |
| **refuse new flows by the default route** | chosen: all that are forwarded, and the machine's own to private addresses |

It costs little. With an uplink the device fetches the log in seconds, and without one there is nothing to forward to. The machine's own programs can still reach a public range that a founder chose, since closing that would close the internet.

## macOS and Windows

These took any attached network on trust, so a home with a clinic's numbers got the clinic's traffic. The plan now treats them as it does Linux, and they cover the LAN with its two halves, which win by being narrower.
They cannot see a move between two LANs, so they get no proofs, and the owner's word stands in. Only a model of a routing table has run this. That model found that a wide route was read back before the narrow ones that it depended on.
