# For `qmesh-lab swarm`: six hubs, each with the callers and links of one in health-system.yaml. Vary `logged`.
version: 1
name: six-hubs
seed: 1
lease: 48h
cold_start: true
history: {entries: 20, members: 5400, removed: 200}
sites:
  - {name: desk, count: 3, devices: 4, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, nat: easy}}
  - {name: town, devices: 4, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: forwarded, count: 5, devices: 5, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 32, devices: 5, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: mobile, count: 15, devices: 5, uplink: &mobile {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 10, devices: 5, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: walled, count: 2, devices: 5, uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: home, count: 430, devices: 1, no_gateway: true, networks: [home], uplink: *dsl}
  - {name: road, count: 430, devices: 1, no_gateway: true, networks: [road], uplink: *mobile}
traffic:
  - {kind: probes, from: [all, "!home*", "!road*"], flows: 150, every: 1s, busy: 2}
steps:
  - {at: 2s, do: sample, label: leavers}
  - {at: 2s, do: remove, on: &thieves [laptops, "!*-[1-3]", "!home*", "!road*"], pick: 1, logged: 299}
  - {at: 3s, do: remove, on: *thieves, pick: 1}
duration: 17s
