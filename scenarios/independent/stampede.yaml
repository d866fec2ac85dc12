# Fifty removals in thirteen seconds, with thieves among them, at two large sites.
# Laptops lose power while their syncs and their gateway's batches wait. One gateway
# stands still, and the other loses power with a batch unsent. Sleepers wake a few
# entries behind, or too many for a summary's orders.
version: 1
name: stampede
seed: 950666
lease: 48h
sites:
  - {name: town, count: 5, devices: 2}
  - {name: ward, count: 2, devices: 20}
  - {name: stock, devices: 44, no_gateway: true}
devices:
  - {on: stock, off: true}
traffic:
  - {kind: probes, from: ["town*", "ward*"], every: 200ms}
  - {kind: bulk, from: "ward*-[89]", to: "ward*-[89]", flows: 3, size: 500000}
steps:
  - {at: 1s, do: steal, on: "ward*-1[789]", rate: 150}
  - {at: 5s, do: suspend, on: "ward*-1", by: 5h, for: 9s}
  - {at: 5s, do: suspend, on: "ward*-2", by: 5h, for: 35s}
  - {at: 5s, do: partition, on: "ward*-3", for: 33s}
  - {at: 6s, do: remove, on: stock, each: 300ms}
  - {at: 7s, do: remove, on: "ward*-1[789]", each: 2s}
  - {at: 10s, do: pause, on: ward1-gateway, for: 6s}
  - {at: 15s, do: power-loss, on: ward2-gateway, for: 12s}
  - {at: 19s, do: power-loss, on: ["ward1-[4-7]", ward1-gateway], for: 1s}
  - {at: 30s, do: approve}
  - {at: 36s, do: approve}
  - {at: 48s, do: command, on: ward1-4, args: [receipts, ward2-19, --json]}
random:
  - {from: 6s, until: 34s, every: 500ms, faults: [{do: power-loss, on: ["ward*-1[0-5]"], for: 500ms}]}
duration: 80s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
