# Every kind of fault at once and overlapping, while devices are added and
# removed. The thieves never stop sending.
version: 1
name: churn
seed: 730101
lease: 40s
history: {entries: 120, authority: 3}
sites:
  - {name: clinic, count: 7, devices: 5, networks: [flat]}
devices:
  - {on: ["clinic[4567]-4"], joining: true}
traffic:
  - {kind: probes, every: 200ms}
  - {kind: requests, flows: 12}
  - {kind: bulk, flows: 2, size: 500000}
steps:
  - {at: 1s, do: steal, on: "clinic[1234]-3", rate: 60}
  - {at: 2s, do: save-disk, on: all}
  - {at: 8s, do: remove, on: "clinic[1234]-3", each: 9s}
  - {at: 12s, do: add, on: "clinic[4567]-4", each: 9s}
  - {at: 15s, do: old-disk, on: clinic5-gateway, for: 1s}
  - {at: 33s, do: empty-disk, on: clinic6-gateway, for: 1s}
  - {at: 58s, do: approve}
random:
  - from: 4s
    until: 48s
    every: 900ms
    faults:
      - {do: kill, on: ["*-2", "clinic[567]-3", "clinic[12347]-gateway"], for: 1500ms}
      - {do: power-loss, on: ["clinic[123]-2", "clinic[123]-gateway"], for: 1s}
      - {do: old-disk, on: ["clinic[4567]-2"], for: 500ms}
      - {do: suspend, on: ["clinic[4567]-1", "clinic[123]-4"], by: 72h, for: 4s}
      - {do: pause, on: vouchers, for: 3s}
  - from: 4s
    until: 48s
    every: 3s
    faults:
      - {do: partition, on: "clinic[4567]", pick_sites: 1, one_way: true, for: 5s}
      - {do: partition, on: vouchers, for: 4s}
      - {do: move, on: ["*-2", vouchers]}
      - {do: clock, on: all, by: -9000h, for: 10s}
      - {do: clock, on: all, year: 2150, for: 10s}
duration: 90s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
