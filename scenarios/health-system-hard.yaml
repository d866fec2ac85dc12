# The mesh of health-system.yaml in its hardest cases, for about 256 machines of 8 cores. One server has 3,000 clients.
version: 1
name: health-system-hard
seed: 1
lease: 48h
cold_start: true
declared_uplinks: true
history: {entries: 1000, authority: 20, members: 600, removed: 20000, rules: 10, subnets: true}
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
  - {kind: probes, from: ["home*", "road*"], to: town6-4, flows: 3000, every: 1s}
  - {kind: requests, from: [all, "!home*", "!road*"], flows: 2000, every: 5s, busy: 2}
  - {kind: probes, from: ["dsl*-2", "mobile*-2", "satellite*-2", "walled*-2"], to: "town*-3", every: 500ms}
  - {kind: bulk, from: ["dsl*-3", "mobile*-3"], to: "town*-2", flows: 20, size: 1000000, every: 10s}
steps:
  - {at: 1s, do: sample, label: quiet}
  - {at: 5s, do: sample, label: calm}
  - {at: 7s, do: remove, on: &thieves [laptops, "!*-[1-4]", "!hospital", "!regional*", "!dsl1??"], pick: 7, each: 5s, stolen: true, rate: 700, approvals: &five [{admin: admin1}, {admin: admin2}, {admin: admin3, place: desk1-1}, {admin: admin4}, {admin: admin5, place: desk3-1, after: 4s}]}
  # Three hundred leave, and a theft is decided one second later.
  - {at: 45s, do: sample, label: leavers}
  - {at: 44s, do: remove, on: *thieves, pick: 2, logged: 298, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3, place: desk1-1}, {admin: admin4}, {admin: admin6, place: desk3-1, after: 5s}]}
  - {at: 46s, do: remove, on: *thieves, pick: 1, stolen: true, rate: 700, approvals: *five}
  # A region of 100 sites misses 300 more and a theft, and returns.
  - {at: 58s, do: sample, label: region}
  - {at: 59s, do: partition, on: "dsl1??", for: 17s}
  - {at: 58s, do: remove, on: *thieves, pick: 2, logged: 298, approvals: *five}
  - {at: 66s, do: remove, on: *thieves, pick: 1, stolen: true, rate: 700, approvals: *five}
  # A theft is decided just after each fault: a carrier renumbers, the busiest server restarts, three wide hubs die,
  # a tenth of the DSL sites' gateways die, a hub and a server freeze, and the dead return.
  - {at: 86s, do: sample, label: faults}
  - {at: 85s, do: remove, on: *thieves, pick: 8, each: 5s, stolen: true, rate: 700, approvals: *five}
  - {at: 89s, do: renumber, on: ["mobile*-gateway", "road*"]}
  - {at: 94s, do: restart, on: town6-4}
  - {at: 99s, do: kill, on: "town[123]-gateway", for: 20s}
  - {at: 104s, do: kill, on: [hospital-gateway, "dsl*1-gateway"], for: 20s}
  - {at: 109s, do: pause, on: [town4-gateway, town5-3], for: 10s}
duration: 136s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
