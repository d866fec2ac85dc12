# Two of six wide hubs die, and the others are short of processor time for 300 roamers.
# Target: flows from the sites that pass only TCP 443 are silent for 3 s at most.
# Those hubs cannot also give every roamer the entries by the end, so `never-lost` fails, which is a known issue.
version: 1
name: walled-among-late-hubs
seed: 5
lease: 48h
sites:
  - {name: desk, count: 3, devices: 3, uplink: {delay: 10ms, nat: easy}}
  - {name: town, count: 6, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms}}
  - {name: records, devices: 4, networks: [care], uplink: {delay: 10ms, nat: easy}}
  - {name: walled, count: 5, devices: 8, networks: [care], uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: road, count: 300, devices: 1, no_gateway: true, networks: [care], uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, nat: easy}}
devices:
  - {on: "town*", cpu: 0.07}
traffic:
  - {kind: probes, from: "walled*-[123]", to: records-1, every: 500ms}
steps:
  - {at: 8s, do: remove, on: "road*", pick: 5, each: 4s}
  - {at: 10s, do: kill, on: "town[12]-gateway"}
duration: 35s
limits: {flows: 3s}
