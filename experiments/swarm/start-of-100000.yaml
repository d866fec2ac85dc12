# All of health-system, with three removals in calm and no faults.
version: 1
name: start-of-100000
seed: 1
lease: 48h
cold_start: true
declared_uplinks: true
history: {entries: 1000, authority: 20, removed: 20000, rules: 10, subnets: true}
sites:
  - {name: desk, count: 3, devices: 4, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, nat: easy}}
  - {name: town, count: 12, devices: 20, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: hospital, devices: 3000, uplink: &fibre {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000, nat: easy}}
  - {name: regional, count: 5, devices: 900, spread: 0.6, uplink: *fibre}
  - {name: forwarded, count: 128, devices: 100, spread: 0.6, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 750, devices: 48, spread: 0.6, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: mobile, count: 350, devices: 47, spread: 0.6, uplink: &mobile {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 100, devices: 45, spread: 0.6, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: walled, count: 51, devices: 49, spread: 0.6, uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: home, count: 10000, devices: 1, no_gateway: true, networks: [home], uplink: *dsl}
  - {name: road, count: 10000, devices: 1, no_gateway: true, networks: [road], uplink: *mobile}
devices:
  - {on: "*-[23]", networks: [imaging]}
  - {on: "town*-4", networks: [home, road]}
  - {on: ["town*-gateway", hospital-gateway], threads: 4, cores: 4}
  - {on: [hubs, desks, "town*-[234]", hospital-1, "regional*-gateway", "regional*-1"], cores: 1}
traffic:
  - {kind: probes, from: [all, "!home*", "!road*"], flows: 10000, every: 1s, busy: 2}
  - {kind: probes, from: ["home*", "road*"], to: "town*-4", flows: 2000, every: 1s, busy: 2}
  - {kind: requests, from: [all, "!home*", "!road*"], flows: 2000, every: 5s, busy: 2}
  - {kind: probes, from: ["dsl*-2", "mobile*-2", "satellite*-2", "walled*-2"], to: "town*-3", every: 500ms}
  - {kind: bulk, from: ["dsl*-3", "mobile*-3"], to: "town*-2", flows: 20, size: 1000000, every: 10s}
steps:
  - {at: 1s, do: sample, label: settle}
  - {at: 6s, do: sample, label: quiet}
  - {at: 10s, do: sample, label: calm}
  - {at: 10s, do: remove, on: [laptops, "!*-[1-4]", "!hospital", "!regional*"], pick: 3, each: 2s}
duration: 17s
