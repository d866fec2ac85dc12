# What a device may trust when it starts

## The problem

A device that started kept its tunnels to vouchers open while it synced, because a lapsed device keeps those. But the voucher may be what was stolen.
With honest vouchers 2 s late, a removed gateway delivered 225 queued probes. With three vouchers a lease is one grant, so the thief could also end the
wait, and a stolen phone then got in too.

A second hole was the clock. A laptop restored from a backup, with the backup's time, found its lapsed lease young, beside a gateway that knew better.

## The wait

No tunnel opens until the device has renewed and two other vouchers have answered. Raising M to 2 for three vouchers would have done the same, and would make
leases depend on a second voucher for ever, where this costs at most 5 s at a start. The second voucher is asked only after the renewal, and only if the renewal did
not already bring two answers. That costs small organisations one round trip, and large ones nothing.

The price is at a cut-off site: a device that starts there now waits the whole 5 s for its gateway too.

## The stored lease

| option | verdict |
|---|---|
| never trust a stored lease after a reboot | a power cut at a cut-off clinic would stop care |
| lapse if the gateway has lapsed | the gateway's lease is not the laptop's, and a gateway with no battery lapses at every reboot |
| compare the gateway's wall clock with the device's | no two clocks need agree anywhere else. A gateway that boots in 1970 and is then corrected would lapse its site |
| put the grantor's time in the signed grant | older releases refuse unknown fields, so a mesh that is half upgraded would stop renewing |
| **a message of its own, with the grantor's time since boot** | chosen, and the only one built |

The device stores how much lease was left at a grantor's reading, and later compares that grantor only with itself. If the grantor has rebooted too, its wall clock counts
if a battery kept it, and otherwise only its uptime, so the estimate is always the least time that can have passed. The reading is not signed, because the path authenticates it, and
it can only shorten a lease that the same voucher granted.
