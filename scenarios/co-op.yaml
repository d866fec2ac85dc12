# The whole co-op, for many machines: 140 uneven sites, 9,800 daemons and a log of
# 25,000 entries. Delay and loss between sites are left to the real network.
version: 1
name: co-op
seed: 1
lease: 48h
history: {entries: 25000, authority: 20}
sites:
  - {name: clinic, count: 140, devices: 70, spread: 0.6}
devices:
  - {on: laptops, pick: 5, joining: true}
  - {on: laptops, pick: 5, behind: 5000, off: true}
traffic:
  - {kind: probes, flows: 2000, every: 1s}
  - {kind: requests, flows: 300, every: 5s, busy: 2}
  - {kind: bulk, flows: 20, size: 1000000, every: 10s}
steps:
  - {at: 20s, do: sample, label: quiet}
  - {at: 40s, do: sample, label: removals}
  - {at: 46s, do: remove, on: laptops, pick: 20, each: 4s, stolen: true, rate: 700, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 2s}]}
  - {at: 132s, do: sample, label: adds}
  - {at: 135s, do: add, on: joining, each: 3s}
  - {at: 150s, do: start, on: behind}
  - {at: 155s, do: command, on: clinic1-1, args: [status]}
  - {at: 156s, do: command, on: clinic1-1, args: [devices]}
  - {at: 157s, do: command, on: clinic1-1, args: [log]}
  - {at: 158s, do: command, on: clinic1-1, args: [why, clinic1-1, clinic1-2]}
duration: 170s
expect: [one-chain, never-lost, quorum, members-only, cut-off, tunnels, integrity]
