# The whole co-op under faults, for many machines. A tenth of the gateways die,
# two lie, and devices crash at random while removals go on. Cut the real network
# or a machine's power between 30 s and 150 s; the rest of the run is for recovery.
# It gives no device a disk of its own, so that the machine's power loss is real.
version: 1
name: co-op-faults
seed: 1
lease: 48h
history: {entries: 25000}
sites:
  - {name: clinic, count: 140, devices: 70, spread: 0.6}
traffic:
  - {kind: probes, flows: 2000, every: 1s}
  - {kind: requests, flows: 300, every: 5s, busy: 2}
  - {kind: bulk, flows: 20, size: 1000000, every: 10s}
steps:
  - {at: 15s, do: kill, on: [vouchers, "!clinic1[01]-gateway"], pick: 14, for: 150s}
  - {at: 15s, do: lie, on: [clinic10-gateway, clinic11-gateway]}
  - {at: 30s, do: remove, on: laptops, pick: 20, each: 6s, stolen: true, rate: 700, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 2s}]}
random:
  - from: 20s
    until: 150s
    every: 1s
    faults:
      - {do: kill, on: laptops, pick: 5, for: 3s}
      - {do: pause, on: laptops, pick: 5, for: 5s}
duration: 220s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
