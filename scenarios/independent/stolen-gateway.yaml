# Two gateways are stolen, lie, and are removed while others restart. Their
# clinics must cut them off, and keep their leases without them.
version: 1
name: stolen-gateway
seed: 731111
lease: 24s
sites:
  - {name: clinic, count: 10, devices: 3}
  - {name: ward, count: 2, devices: 5}
devices:
  - {on: ward2-4, joining: true}
traffic:
  - {kind: pairs, every: 300ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: ["ward*-gateway", ward1-4], rate: 60}
  - {at: 3s, do: lie, on: "ward*-gateway"}
  - {at: 5s, do: suspend, on: ward1-2, by: 1s, for: 14s}
  - {at: 5s, do: partition, on: ward2, for: 38s}
  - {at: 7s, do: remove, on: ward1-gateway, args: [--stolen]}
  - {at: 16s, do: remove, on: ward2-gateway, args: [--stolen]}
  - {at: 25s, do: remove, on: ward1-4}
  - {at: 33s, do: old-disk, on: [ward1-3, clinic9-gateway], for: 1s}
  - {at: 46s, do: add, on: ward2-4}
random:
  - {from: 6s, until: 45s, every: 2500ms, faults: [{do: kill, on: "clinic[1-5]-gateway", for: 1s}, {do: power-loss, on: "clinic[67]-gateway", for: 1s}]}
duration: 85s
expect: [one-chain, never-lost, members-only, cut-off, resume]
