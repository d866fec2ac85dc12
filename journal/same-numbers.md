# One address at 140 clinics

## The problem

Most clinics use 192.168.1.0/24. A device that had business with two of them took the nearer, and between equals the gateway with the lower key.
So a rule that let the records server into a second clinic could move 192.168.1.50 there, for half of all pairs of keys, and no prompt said so.
Nor could the server reach both. Three daemons on loopback showed it.

## What a plain address means

| option | fails when |
|---|---|
| the oldest route or rule wins | it is withdrawn, and the address moves. The log also keeps no ages |
| each device pins the clinic that it first used | a lost disk moves the pin, and neither a prompt nor `why` on another device can know it |
| shared numbers work only at home | an unrelated clinic adds a route, and a server that reaches one clinic today stops |
| **home, or else the only candidate** | a server gets a second clinic. It is then refused, and the prompt has said so |

The last is a function of the log alone, so the prompt can run the gate's own code on the roster before and after. The old middle rank, "shares some network", is gone: under it
`edit --join` moved an address too.

The prompt compares one device of each kind that rules can tell apart, and not all 9,800. A rule at 140 clinics of 70 devices costs it 32 ms (`BenchmarkMoves`).

Numbers can be withdrawn at one clinic and later routed at another, so a subnet's history counts too. A test makes random changes, and remembers the last clinic that each device
reached. It found a way that I had missed: the address passes to another clinic's closed subnet, which is later reassigned with no word. Two changes that wait together can each be prompted without the other. That is why the prompt for an
ambiguity adds that the address goes to whichever clinic is left.

## Where unique addresses come from

| option | fails when |
|---|---|
| computed from the gateway's address | the gateway is replaced. And 18 bits of address and 8 of host leave no room for a second route |
| IPv6 with the site in the prefix, as Tailscale's 4via6 | the overlay and most imaging software are IPv4 |
| made up by each device's name server | a program stores the address, or is on a phone, which has no names |
| a second range | it clashes with some LAN that nobody was asked about. Every phone's settings and every scanner's route back would need it too |
| the mesh's range, next after the newest member | built first. Alignment wasted up to half, and the guards fenced the gap: their test lost a clashing LAN's free addresses |
| **the mesh's range, from the top down** | over 768 subnets of /24 need a larger range |

They are in the log, which takes format 3: a release that computed the roster without them would reject the entry. An alias is filed under the network and not the gateway, so
a replacement keeps it, and a gateway that is posted to another clinic does not carry it there.

## Translating

The kernel's NAT would serve neither userspace mode nor other systems, so the gate rewrites the address and mends the checksums. It already tracks flows. A gateway files each under the
plain address, with the address that the caller used, and so rules, fragments and ICMP errors need no second path.

A machine that opens a flow shows its plain address only to its own clinic. It could have done so to any member for which that was unambiguous, but then another
clinic's rule would change the address that a server sees, and a list of callers would fail.
