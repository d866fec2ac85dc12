# Target: an add is accepted everywhere within 500 ms of its last signature, among
# 1,000 daemons. The first sample gives the memory of an idle daemon.
version: 1
name: adds
seed: 1
lease: 48h
sites:
  - {name: clinic, count: 14, devices: 70, spread: 0.3, networks: [flat]}
  - {name: office, devices: 30, networks: [flat]}
devices:
  - {on: laptops, pick: 10, joining: true}
steps:
  - {at: 10s, do: sample, label: idle}
  - {at: 12s, do: add, on: joining, each: 2s}
expect: [one-chain, never-lost, quorum]
