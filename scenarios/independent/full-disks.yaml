# Disks fill at three of seven gateways and at laptops, while forty devices are
# removed. The daemons are killed and lose power while their disks are full.
version: 1
name: full-disks
seed: 730909
lease: 30s
sites:
  - {name: clinic, count: 7, devices: 4}
  - {name: stock, devices: 40, no_gateway: true}
devices:
  - {on: stock, off: true}
traffic:
  - {kind: probes, from: "clinic*", every: 200ms}
  - {kind: requests, from: "clinic*", flows: 8}
steps:
  - {at: 1s, do: steal, on: "clinic[456]-3", rate: 60}
  - {at: 3s, do: fill-disk, on: ["clinic[456]-gateway", "clinic[456]-1"], for: 47s}
  - {at: 4s, do: remove, on: ["stock-?", "stock-[12]?"]}
  - {at: 8s, do: remove, on: ["stock-3?", stock-40], each: 2s}
  - {at: 30s, do: remove, on: "clinic[456]-3"}
  - {at: 38s, do: kill, on: [clinic4-gateway, clinic4-1], for: 1s}
  - {at: 40s, do: power-loss, on: [clinic5-gateway, clinic5-1], for: 1s}
  - {at: 54s, do: start, on: ["clinic[45]-gateway", "clinic[45]-1"]}
  - {at: 58s, do: power-loss, on: [clinic6-gateway, clinic6-1], for: 1s}
duration: 90s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels]
