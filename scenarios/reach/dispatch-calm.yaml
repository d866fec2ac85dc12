# 300 scanners report to a server that is short of nothing, through a removal and their first rekeys.
# Target: no flow is silent for 3 s.
version: 1
name: dispatch-calm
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
  - {at: 15s, do: remove, on: desk1-2}
duration: 130s
limits: {flows: 3s}
