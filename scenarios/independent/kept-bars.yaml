# Disks are full when three thieves are removed. Each of those devices is then left alone with its thief
# and one other like it, loses power twice, and starts on a lease that still runs. Nobody can tell it again.
version: 1
name: kept-bars
seed: 1640202
lease: 48h
sites:
  - {name: town, count: 5, devices: 2}
  - {name: ward, count: 3, devices: 4}
  - {name: stock, devices: 60, no_gateway: true}
devices:
  - {on: stock, off: true}
traffic:
  - {kind: pairs, from: "ward*", every: 200ms}
  - {kind: bulk, from: "town*", flows: 2, size: 500000}
steps:
  - {at: 1s, do: steal, on: "ward*-3", rate: 90}
  - {at: 6s, do: fill-disk, on: [ward1, ward2, "!ward*-3"], for: 64s}
  - {at: 7s, do: remove, on: ["stock-?", "stock-[1-4]?"]}
  - {at: 11s, do: remove, on: ["stock-5?", stock-60], each: 1s}
  - {at: 26s, do: remove, on: "ward*-3"}
  - {at: 33s, do: partition, on: "ward*", for: 39s}
  - {at: 33s, do: partition, on: ward1-gateway, for: 39s}
  - {at: 34s, do: power-loss, on: ["ward*", "!ward*-3"], for: 2s}
  - {at: 52s, do: power-loss, on: ["ward*", "!ward*-3"], for: 2s}
random:
  - {from: 3s, until: 60s, every: 4s, faults: [{do: power-loss, on: "town[45]-gateway", for: 1s}]}
duration: 105s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
