# How soon 860 daemons accept a removal's entry: three times in calm, and then as a wide hub and some gateways die.
# Read "signature to entry" in time.txt.
version: 1
name: last-entry
seed: 3
lease: 48h
declared_uplinks: true
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: town, count: 3, devices: 1, uplink: {delay: 10ms, loss: 0.001, kbit_up: 1000000, kbit_down: 1000000}}
  - {name: forwarded, count: 8, devices: 1, uplink: {delay: 20ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 40, devices: 10, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, nat: easy}}
  - {name: satellite, count: 4, devices: 10, uplink: {delay: 295ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: road, count: 400, devices: 1, no_gateway: true, networks: [road], uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, nat: hard}}
steps:
  - {at: 3s, do: remove, on: "road*", pick: 6, each: 6s, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 3s}]}
  - {at: 23800ms, do: kill, on: [town1-gateway, "dsl*1-gateway"]}
duration: 46s
