# Each removal comes just after one fault at the thief's own site. Every device is busy, and has 2 s.
version: 1
name: one-fault
seed: 1640707
lease: 48h
sites:
  - {name: town, count: 8, devices: 2, uplink: {delay: 10ms}}
  - {name: ward, count: 5, devices: 6, uplink: {delay: 35ms, nat: hard}}
traffic:
  - {kind: pairs, every: 200ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: "ward*-3", rate: 40}
  - {at: 12s, do: pause, on: ward1-gateway, for: 8s}
  - {at: 12s, do: remove, on: ward1-3}
  - {at: 26s, do: power-loss, on: ward2-gateway, for: 8s}
  - {at: 26s, do: remove, on: ward2-3}
  - {at: 40s, do: renumber, on: ward3}
  - {at: 40s, do: remove, on: ward3-3}
  - {at: 54s, do: withhold, on: ward4-gateway, for: 8s}
  - {at: 54s, do: remove, on: ward4-3}
  - {at: 68s, do: uplink, on: ward5, uplink: {delay: 35ms, nat: hard, tcp_only: true}}
  - {at: 68s, do: remove, on: ward5-3}
duration: 105s
limits: {cut_off: 2s}
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity, limits]
