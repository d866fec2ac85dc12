# Target: with 100 ms round trips and 2% loss, the last of 9,800 devices cuts a key off in 80 ms, and 130 at worst. For many machines.
version: 1
name: co-op-wan
seed: 7719
lease: 48h
history: {entries: 25000, authority: 20}
sites:
  - {name: clinic, count: 140, devices: 70, spread: 0.6, uplink: {delay: 25ms, loss: 0.01}}
traffic:
  - {kind: probes, flows: 2000, every: 1s}
  - {kind: requests, flows: 300, every: 5s, busy: 2}
  - {kind: bulk, flows: 20, size: 1000000, every: 10s}
steps:
  - {at: 10s, do: sample, label: quiet}
  - {at: 20s, do: sample, label: removals}
  - {at: 24s, do: remove, on: laptops, pick: 20, each: 4s, stolen: true, rate: 700, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 2s}]}
  - {at: 110s, do: sample, label: after}
duration: 115s
expect: [one-chain, never-lost, quorum, members-only, cut-off, tunnels, integrity]
