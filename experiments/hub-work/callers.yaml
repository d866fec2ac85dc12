# For `qmesh-lab swarm`: 12 wide hubs with about 2,000 callers each, in a mesh of 98,000. See journal/work-for-each-caller.md.
version: 1
name: callers
seed: 1
lease: 48h
cold_start: true
declared_uplinks: true
history: {entries: 100, authority: 20, removed: 2000, rules: 10, members: 90000}
sites:
  - {name: desk, count: 3, devices: 4, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, nat: easy}}
  - {name: town, count: 12, devices: 10, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: dsl, count: 100, devices: 6, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: home, count: 7400, devices: 1, no_gateway: true, networks: [home], uplink: *dsl}
devices:
  - {on: "town*-gateway", threads: 4}
steps:
  - {at: 5s, do: sample, label: quiet}
  - {at: 15s, do: sample, label: calm}
  - {at: 15s, do: remove, on: &thieves [laptops, "!*-[1-4]", "!home*"], pick: 2, each: 5s}
  - {at: 25s, do: sample, label: faults}
  - {at: 25s, do: kill, on: "town[12]-gateway"}
  - {at: 25s, do: pause, on: town3-gateway, for: 15s}
  - {at: 25100ms, do: remove, on: *thieves, pick: 4, each: 5s}
duration: 55s
