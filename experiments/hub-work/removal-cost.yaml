# For `qmesh-lab run --profile`: what a removal costs a daemon among 100,000 members and 150 sealers. See journal/cost-of-a-removal.md.
version: 1
name: removal-cost
seed: 1
declared_uplinks: true
lease: 48h
history: {entries: 100, authority: 20, removed: 20000, rules: 10, members: 99000}
sites:
  - {name: desk, count: 3, devices: 4, uplink: {delay: 10ms, nat: easy}}
  - {name: town, count: 6, devices: 16, uplink: {delay: 10ms, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: dsl, count: 142, devices: 1, uplink: &dsl {delay: 25ms, nat: easy}}
  - {name: home, count: 10, devices: 1, no_gateway: true, networks: [home], uplink: *dsl}
steps:
  - {at: 3s, do: sample, label: quiet}
  - {at: 8s, do: sample, label: calm}
  - {at: 9s, do: remove, on: [laptops, "!*-[1-4]", "!home*"], pick: 12, each: 4s, stolen: true, rate: 1}
  - {at: 61s, do: sample, label: after}
duration: 63s
expect: [one-chain, cut-off]
