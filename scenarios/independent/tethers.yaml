# Four clinics lose their uplink, and at each one laptop has a way out of its own.
# Whether or not it is one of those that link off site, removals must get in through
# it, soon after the cut and long after it. One of the gateways restarts meanwhile.
version: 1
name: tethers
seed: 950999
lease: 48h
sites:
  - {name: town, count: 9, devices: 2}
  - {name: ward, count: 4, devices: 13, uplink: {delay: 20ms, nat: easy}}
traffic:
  - {kind: probes, every: 250ms}
steps:
  - {at: 1s, do: steal, on: "ward*-[123]", rate: 60}
  - {at: 6s, do: partition, on: [ward1, "!ward1-9"], from: [all, "!ward1"], for: 100s}
  - {at: 6s, do: partition, on: [ward2, "!ward2-9"], from: [all, "!ward2"], for: 100s}
  - {at: 6s, do: partition, on: [ward3, "!ward3-9"], from: [all, "!ward3"], for: 100s}
  - {at: 6s, do: partition, on: [ward4, "!ward4-9"], from: [all, "!ward4"], for: 100s}
  - {at: 7s, do: remove, on: "ward*-1"}
  - {at: 44s, do: remove, on: "ward*-2"}
  - {at: 58s, do: power-loss, on: ward4-gateway, for: 1s}
  - {at: 68s, do: remove, on: "ward*-3"}
duration: 130s
expect: [one-chain, never-lost, members-only, cut-off, tunnels]
