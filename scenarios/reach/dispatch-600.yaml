# A parcel firm's 600 scanners each report twice a second to one public server, which sends nothing back.
# The server has a quarter of a core, as 4,800 scanners would have two. That is enough in calm.
# Their carrier renumbers them, the server restarts, and then ten lose their direct way to it.
# Target: no flow is silent for 3 s. The restart misses that, which is a known issue.
version: 1
name: dispatch-600
seed: 12
lease: 48h
history: {entries: 200}
sites:
  - {name: desk, count: 3, devices: 3, uplink: {delay: 10ms, nat: easy}}
  - {name: depot, count: 4, devices: 1, tcp_endpoint: 443, uplink: {delay: 6ms}}
  - {name: van, count: 600, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, jitter: 10ms, loss: 0.01, burst: 50ms, nat: hard}}
  - {name: dispatch, devices: 2, networks: [fleet], uplink: {delay: 4ms}}
devices:
  - {on: dispatch-1, cpu: 0.25}
traffic:
  - {kind: probes, from: "van*", to: dispatch-1, every: 500ms}
steps:
  - {at: 22s, do: renumber, on: "van*"}
  - {at: 47s, do: restart, on: dispatch-1}
  - {at: 72s, do: partition, on: "van1[0-9]", from: dispatch-1, for: 8s}
duration: 82s
limits: {flows: 3s}
