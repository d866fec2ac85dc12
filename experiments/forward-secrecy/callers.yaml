# About 1,500 callers at each of five hubs, for `qmesh-lab swarm`. journal/forward-secrecy.md has the results.
version: 1
name: callers
seed: 1
lease: 48h
cold_start: true
history: {entries: 100, authority: 20, removed: 200, rules: 10}
sites:
  - {name: desk, count: 3, devices: 4, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, nat: easy}}
  - {name: town, count: 2, devices: 6, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: forwarded, count: 3, devices: 10, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 10, devices: 30, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: home, count: 1000, devices: 1, no_gateway: true, networks: [home], uplink: *dsl}
  - {name: road, count: 900, devices: 1, no_gateway: true, networks: [road], uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
devices:
  - {on: "town*-4", networks: [home, road]}
  - {on: "town*-gateway", threads: 4}
traffic:
  - {kind: probes, from: ["home*", "road*"], to: "town*-4", flows: 100, every: 1s, busy: 2}
steps:
  - {at: 7s, do: sample, label: calm}
  - {at: 7s, do: remove, on: &thieves [laptops, "!*-[1-4]"], pick: 1}
  - {at: 12s, do: sample, label: faults}
  - {at: 12s, do: kill, on: [town1-gateway, forwarded1-gateway]}
  - {at: 12100ms, do: remove, on: *thieves, pick: 1}
duration: 28s
