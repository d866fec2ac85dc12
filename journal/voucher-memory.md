# What an idle voucher holds

**Problem.** The targets are 15 MiB at 1,000 members and 25 MiB at 9,800. Vouchers had been seen at 25 and at 27 to 34.

The 9,800 case needs only 253 daemons (`scenarios/voucher-memory.yaml`): a site of 112, the other 139 gateways, a log of 25,000 entries, and every other member switched off. Its
gateway was profiled after 5 adds, 11 removals and two catch-ups. The machine was shared.

| PSS of that gateway | at first | now, in two runs |
|---|---|---|
| 12 s after the start | 20.8 MiB | 18.6, 17.8 MiB |
| 15 s after the changes | 30.4 MiB | 21.1, 19.9 MiB |
| 12 s after `log --csv` | 80.8 MiB | 24.1, 19.5 MiB |

## Where it goes

The guess was that the links and the log are the bulk. The live heap was only 9 MiB: 3 for the roster, about 4 for 115 links, and 1 for seal votes. Stacks
were 4 MiB, since a link has three goroutines, and half-used spans 3. The excess was memory that nothing used any more:

- **A burst's heap.** Go returns it in step with collections, and an idle daemon has few.
- **bbolt's map.** Every page that was ever read stays mapped, so an audit left all 60 MB of the log in the process.

Now a voucher looks every 3 s at how much it has allocated. Once a burst is over it collects, returns the free pages, and unmaps the database's.
The second part is worth less than it shows. Those pages were clean, so the kernel could always have taken them, and they stay in its cache.

Other devices did not do this at first, since pages that were given back must be faulted in again during the next removal. They now do [after a large burst](timing-a-large-run.md).

## At 1,000 members

The 25 MiB did not come back in any idle run. A gateway with about 95 links held 14.6 MiB before any of this. Tunnels in use cost far more:
a device with 454 of them had 11 MiB of wireguard-go's peers on its heap.

| one gateway with a site of 91, after adds, removals and 22 restarts | samples, in MiB |
|---|---|
| at first | 14.3 to 14.5 |
| with the sweep | 12.7 to 13.9 |
| a second collection in each sweep, to empty pools and shrink stacks again | 12.7 to 14.1: no gain, taken out |
| that, and each message handled on a fresh goroutine, so that readers' stacks stay small | 12.6 to 13.4: too little for a hand-over in every message |

With all 1,000 running, 25,000 entries, stolen devices and 200 restarts, the worst voucher went from 17.9 to 14.9 MiB. So the target is met
narrowly. A link costs about 65 KiB, most of it inside quic-go, and a site of much over 100 devices would miss it.
