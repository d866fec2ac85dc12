# The hubs' load among 250,000 devices: 50,000 lone devices and 3,500 gateways, with two more devices at each site.
# The log holds as many members as a history can add, since it may not have 250,000.
version: 1
name: hubs-of-250000
seed: 1
lease: 48h
cold_start: true
declared_uplinks: true
history: {entries: 100, authority: 2, members: 130000, rules: 10}
sites:
  - {name: desk, count: 3, devices: 4, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, nat: easy}}
  - {name: town, count: 30, devices: 3, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: dsl, count: 2200, devices: 3, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: mobile, count: 890, devices: 3, uplink: &mobile {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 250, devices: 3, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: walled, count: 127, devices: 3, uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: home, count: 25000, devices: 1, no_gateway: true, networks: [home], uplink: *dsl}
  - {name: road, count: 25000, devices: 1, no_gateway: true, networks: [road], uplink: *mobile}
devices:
  - {on: hubs, cores: 4}
steps:
  - {at: 1s, do: sample, label: calm}
  - {at: 1s, do: remove, on: dsl77-2}
  - {at: 3s, do: sample, label: faults}
  - {at: 3s, do: kill, on: "town[123]-gateway"}
  - {at: 3100ms, do: remove, on: dsl78-2}
duration: 7s
