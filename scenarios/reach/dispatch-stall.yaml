# 300 scanners report to a server that has processors to spare, and that stands still for one second.
# Target: it reads what has queued, and no flow is silent for 3 s. The reach simulator's tests count the probes.
version: 1
name: dispatch-stall
seed: 12
lease: 48h
history: {entries: 200}
sites:
  - {name: desk, count: 3, devices: 3, uplink: {delay: 10ms, nat: easy}}
  - {name: depot, count: 4, devices: 1, tcp_endpoint: 443, uplink: {delay: 6ms}}
  - {name: van, count: 300, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, jitter: 10ms, loss: 0.01, burst: 50ms, nat: hard}}
  - {name: dispatch, devices: 2, networks: [fleet], uplink: {delay: 4ms}}
traffic:
  - {kind: probes, from: "van*", to: dispatch-1, every: 500ms}
steps:
  - {at: 22s, do: pause, on: dispatch-1, for: 1s}
duration: 30s
limits: {flows: 3s}
