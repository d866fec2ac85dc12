# Admins remove 300 members in one change, and the last signs some seconds after the rest. A theft is decided a second later.
# A region then misses a second such removal, and returns.
version: 1
name: leavers-by-hand
seed: 1
lease: 48h
history: {entries: 100, members: 9700}
sites:
  - {name: desk, devices: 3, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, nat: easy}}
  - {name: town, devices: 2, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 100000, kbit_down: 100000}}
  - {name: forwarded, count: 3, devices: 2, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 5, devices: 6, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: thin, devices: 5, uplink: {delay: 25ms, loss: 0.01, kbit: 256, queue: 400ms, nat: easy}}
  - {name: satellite, count: 2, devices: 5, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: walled, devices: 5, uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: road, count: 12, devices: 1, no_gateway: true, networks: [road], uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
traffic:
  - {kind: probes, from: [all, "!road*"], flows: 40, every: 500ms}
steps:
  - {at: 5s, do: remove, on: dsl1-3, logged: 299, approvals: &late [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, place: desk-1, after: 6s}]}
  - {at: 7s, do: remove, on: dsl2-3, stolen: true, rate: 50, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin6, place: desk-2, after: 5s}]}
  - {at: 16s, do: partition, on: ["dsl[345]", satellite1, thin], for: 30s}
  - {at: 17s, do: remove, on: dsl1-4, logged: 299, approvals: *late}
duration: 54s
expect: [one-chain, cut-off]
