# Target: no flow is silent for 3 s when both its ends get a new address at once.
# A carrier renumbers 60 sites and 140 lone laptops in the same second, twice. All are behind hard NATs, and call each other.
version: 1
name: carrier-renumbers
seed: 1
lease: 48h
sites:
  - {name: town, count: 6, devices: 2, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001}}
  - {name: mobile, count: 60, devices: 2, networks: [field], uplink: &mobile {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: road, count: 140, devices: 1, no_gateway: true, networks: [field], uplink: *mobile}
traffic:
  - {kind: probes, from: ["mobile*-1", "road*"], to: ["mobile*-1", "road*"], every: 500ms}
steps:
  - {at: 20s, do: renumber, on: ["mobile*-gateway", "road*"]}
  - {at: 32s, do: renumber, on: ["mobile*-gateway", "road*"]}
duration: 45s
limits: {flows: 3s}
expect: [tunnels, limits]
