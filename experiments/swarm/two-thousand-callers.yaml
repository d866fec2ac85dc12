# Six hubs of one core, each with about 2,000 callers, among 100,000 members.
version: 1
name: two-thousand-callers
seed: 1
lease: 48h
cold_start: true
declared_uplinks: true
history: {entries: 100, authority: 20, removed: 20000, members: 97000, rules: 10}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, nat: easy}}
  - {name: town, count: 6, devices: 4, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: dsl, count: 50, devices: 4, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: home, count: 1400, devices: 1, no_gateway: true, networks: [home], uplink: *dsl}
  - {name: road, count: 1400, devices: 1, no_gateway: true, networks: [road], uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
devices:
  - {on: "town*-3", networks: [home, road]}
  - {on: hubs, cores: 1}
traffic:
  - {kind: probes, from: ["home*", "road*"], to: "town*-3", flows: 280, every: 1s, busy: 2}
steps:
  - {at: 1s, do: sample, label: settle}
  - {at: 15s, do: sample, label: quiet}
duration: 45s
