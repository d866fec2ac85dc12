# For journal/crowded-cores.md. It needs run.py, which puts the laptops on two cores and takes most of those away.
version: 1
name: crowded
seed: 1
declared_uplinks: true
lease: 48h
admins: 3
quorum: 2
history: {entries: 100, authority: 20, rules: 10, members: 5000}
sites:
  - {name: desk, count: 1, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: town, count: 3, devices: 1, uplink: {delay: 10ms, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: clinic, count: 2, devices: 45, uplink: &dsl {delay: 25ms, nat: easy}}
  - {name: dsl, count: 6, devices: 1, uplink: *dsl}
  - {name: home, count: 24, devices: 1, no_gateway: true, networks: [home], uplink: *dsl}
steps:
  - {at: 1s, do: sample, label: quiet}
  - {at: 2s, do: sample, label: calm}
  - {at: 3s, do: remove, on: [laptops, "!*-[1-4]", "!home*"], pick: 14, each: 2s}
  - {at: 32s, do: sample, label: after}
duration: 32s
expect: [one-chain]
