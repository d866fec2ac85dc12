# What a removed gateway leaves behind

## The problem

A removal deleted the gateway's routes with it. Programs went on sending to the subnet, so the packets took the default route, which at a clinic
leads to the stolen gateway, or went to another clinic that routed the same numbers. And a removed laptop that stayed on a routed LAN
kept that subnet's access, while receipts said that it was cut off everywhere.

## Who remembers the subnet

| option | fails when |
|---|---|
| the removal also closes the subnets, as part of its change | never possible: an order may only remove, or it could not bite before the seal |
| only the roster remembers | the log is in format 1, whose root must stay as the first version computes it |
| only each device remembers | a device joins later, or loses its disk; and no signed change can release the subnet, since a checkpoint hides it |

So both do. Format 2 keeps a vacancy in the roster, and every device keeps its last claims in its `fence` file. The log wins wherever it has a record.
That is why a released vacancy stays in the roster, and why an ordinary `route remove` writes one too: without it, a device that slept through
the withdrawal and the removal would close a subnet that the admins had already let go.

A vacancy [competes for its addresses](same-numbers.md) as its gateway did, so a laptop whose home is another clinic keeps that clinic's route. Only a gateway that shares one of
its networks can fill it. The log already forbids two such gateways to overlap, so such a route must be new and meant.

The same memory keeps a subnet fenced when the rule that allowed it goes. At first it was dropped when the device left a network, so that a laptop that moved
to a clinic with the same numbers kept its new LAN. [That leaked](bugs/leaving-a-network-unguards-its-subnet.md). I did not fence every clinic's subnets on every device: one clinic's route would
then take an unrelated clinic's second VLAN away.

## Subnets only answer

The gateway takes its LAN's addresses on trust, so nothing can tell a removed laptop there from a scanner. A network with no rules now lets members
open flows to the subnet, and not the reverse. Rules already named routed hosts by address, so the change is one condition. A thief who takes a named host's
address still gets what that rule allows.
