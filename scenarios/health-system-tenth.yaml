# A tenth of health-system, for `qmesh-lab swarm`: 10,000 devices, and 14 hubs that each have as many callers as there.
# The limits on counts lie about a third above what the product does now. Lower them as it improves.
version: 1
name: health-system-tenth
seed: 1
lease: 48h
cold_start: true
history: {entries: 100, authority: 20, removed: 2000, rules: 10, subnets: true}
sites:
  - {name: desk, count: 3, devices: 4, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, nat: easy}}
  - {name: town, count: 2, devices: 20, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: hospital, devices: 300, uplink: &fibre {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000, nat: easy}}
  - {name: regional, devices: 513, uplink: *fibre}
  - {name: forwarded, count: 12, devices: 100, spread: 0.6, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 75, devices: 48, spread: 0.6, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: mobile, count: 35, devices: 47, spread: 0.6, uplink: &mobile {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 10, devices: 45, spread: 0.6, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: walled, count: 5, devices: 48, spread: 0.6, uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: home, count: 1000, devices: 1, no_gateway: true, networks: [home], uplink: *dsl}
  - {name: road, count: 1000, devices: 1, no_gateway: true, networks: [road], uplink: *mobile}
devices:
  - {on: "town*-4", networks: [home, road]}
  - {on: "town*-gateway", threads: 4}
traffic:
  - {kind: probes, from: [all, "!home*", "!road*"], flows: 1200, every: 1s, busy: 2}
  - {kind: probes, from: ["home*", "road*"], to: "town*-4", flows: 200, every: 1s, busy: 2}
# The first step waits for the start to die down.
steps:
  - {at: 7s, do: sample, label: calm}
  - {at: 7s, do: remove, on: &thieves [laptops, "!*-[1-4]"], pick: 1}
  - {at: 12s, do: sample, label: faults}
  - {at: 12s, do: kill, on: [town1-gateway, forwarded1-gateway]}
  - {at: 12s, do: pause, on: forwarded2-gateway, for: 3s}
  - {at: 12100ms, do: remove, on: *thieves, pick: 1}
duration: 28s
swarm:
  phases:
    start: {hub_messages: 70000, hub_kb: 13300}
    calm: {hub_messages: 18500, hub_kb: 5600, hub_copies: 950}
    faults: {hub_messages: 43000, hub_kb: 8700, hub_copies: 900}
