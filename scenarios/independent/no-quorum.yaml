# Four of seven vouchers lose power for longer than a lease, so everyone lapses.
# Removals must still bite, and an add must wait and then land. The vouchers come
# back as the other three go, so that no quorum is ever the same twice.
version: 1
name: no-quorum
seed: 730404
lease: 20s
sites:
  - {name: clinic, count: 7, devices: 5}
devices:
  - {on: [clinic2-4, clinic6-4], joining: true}
traffic:
  - {kind: pairs, every: 500ms}
  - {kind: requests, flows: 10}
steps:
  - {at: 1s, do: steal, on: [clinic1-3, clinic5-3], rate: 60}
  - {at: 5s, do: power-loss, on: "clinic[4567]-gateway", for: 35s}
  - {at: 7s, do: remove, on: clinic5-3}
  - {at: 12s, do: add, on: clinic6-4}
  - {at: 29s, do: remove, on: clinic1-3}
  - {at: 34s, do: add, on: clinic2-4}
  - {at: 39500ms, do: power-loss, on: "clinic[123]-gateway"}
  - {at: 44s, do: start, on: clinic1-gateway}
  - {at: 46s, do: power-loss, on: clinic4-gateway, for: 6s}
  - {at: 48s, do: start, on: "clinic[23]-gateway"}
duration: 85s
expect: [one-chain, never-lost, quorum, members-only, cut-off, lapse, resume, tunnels]
