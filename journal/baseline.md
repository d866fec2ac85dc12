# The baseline

Later versions are measured against commit 80a7b39. It is the first at which the benchmark gave a valid run
with 1,000 daemons: before it, address searches starved each other, and the stolen packets did not reach everyone. It floods orders over
the QUIC links, and syncs each to disk at once.

`go run ./cmd/qmesh-lab cutoff --daemons N`, three runs of 20 removals each, on a 32-core AMD EPYC virtual machine that ran nothing else:

| daemons | median cut-off in each run | worst in each run | floor | over the floor |
|---|---|---|---|---|
| 70 | 7.6, 8.2, 7.8 ms | 12.0, 10.3, 11.2 ms | 3.3 to 3.5 ms | 2.2 to 2.3 |
| 1,000 | 183, 203, 187 ms | 366, 263, 238 ms | 24 to 25 ms | 7.3 to 8.1 |

At 1,000 a device received 6,730 to 6,741 control bytes for each removal, and held a median of 8.8 MiB. The largest voucher held 66 MiB.

It met the target of 2.5 times the floor at 70 daemons, and missed it threefold at 1,000. It could not start 140 vouchers at once
([cold start](cold-start.md)), so it has no figure at 9,800. [Spreading orders](spreading-orders.md) tells what came next.
