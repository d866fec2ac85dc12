# Target: a laptop that restarts finds its peer, though the peer's gateway is dead and the hubs that hold its record are cut off.
# The checker gives a restarted sender some seconds to open its tunnels, and the limit counts from then.
version: 1
name: no-holder-left
seed: 1
lease: 48h
sites:
  - {name: town, count: 8, devices: 2, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 100000, kbit_down: 100000}}
  - {name: forwarded, count: 20, devices: 1, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: clinic, count: 40, devices: 1, uplink: {delay: 25ms, nat: easy}}
  - {name: mobile2, devices: 110, uplink: &mobile {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: mobile19, devices: 13, uplink: *mobile}
devices:
  - {on: ["mobile19-*", "mobile2-?"], networks: [imaging]}
traffic:
  - {kind: probes, from: mobile19-3, to: mobile2-2, every: 1s}
  - {kind: probes, from: ["mobile19-*", "!mobile19-gateway"], to: "mobile2-?", flows: 23, every: 1s}
steps:
  - {at: 25s, do: kill, on: [mobile2-gateway, forwarded4-gateway, forwarded20-gateway]}
  - {at: 45s, do: partition, on: "forwarded1?", for: 55s}
  - {at: 70s, do: kill, on: ["mobile19-*", "!mobile19-gateway"], each: 1s, for: 3s}
duration: 101s
limits: {flows: 3s}
expect: [tunnels, limits]
