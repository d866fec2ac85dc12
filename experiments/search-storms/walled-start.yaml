# Some sites may only use port 443, which 8 of the 28 reachable gateways offer. See journal/search-storms.md.
version: 1
name: walled-start
seed: 1
lease: 48h
history: {entries: 500, authority: 20}
sites:
  - {name: town, count: 8, devices: 4, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 100000, kbit_down: 100000}}
  - {name: forwarded, count: 20, devices: 4, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 66, devices: 4, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: mobile, count: 32, devices: 4, uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 8, devices: 4, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: walled, count: 6, devices: 4, uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
traffic:
  - {kind: probes, flows: 50, every: 1s}
duration: 20s
