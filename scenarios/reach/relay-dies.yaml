# Target: when hubs die, the flows that they relayed are silent for 3 s at most, even by satellite.
# Every site is behind a port-randomising NAT. One hub dies, and later two at once.
version: 1
name: relay-dies
seed: 5
lease: 48h
sites:
  - {name: hub, count: 6, devices: 1, uplink: {delay: 10ms}}
  - {name: records, devices: 3, networks: [care], uplink: &town {delay: 15ms, nat: hard}}
  - {name: clinic, count: 3, devices: 6, networks: [care], uplink: *town}
  - {name: island, count: 2, devices: 6, networks: [care], uplink: {delay: 300ms, nat: hard}}
traffic:
  - {kind: probes, from: ["clinic*", "island*"], to: records}
  - {kind: probes, from: records, to: "island*"}
steps:
  - {at: 20s, do: kill, on: hub1}
  - {at: 35s, do: kill, on: [hub2, hub3]}
duration: 55s
limits: {flows: 3s}
expect: [limits]
