# The co-op's 140 gateways start together, and only six can be reached. The report gives the time to the last lease.
version: 1
name: gateways-only
seed: 1
lease: 48h
history: {entries: 500, authority: 20}
sites:
  - {name: town, count: 3, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 100000, kbit_down: 100000}}
  - {name: forwarded, count: 3, devices: 1, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 88, devices: 1, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: mobile, count: 32, devices: 1, uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 8, devices: 1, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: walled, count: 6, devices: 1, uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
steps:
  - {at: 1s, do: sample, label: a}
  - {at: 30s, do: sample, label: b}
duration: 31s
