# Target: 0.6 s on rural links, with a tenth of the gateways dead, M-1 lying and uplinks filled by imaging traffic.
version: 1
name: rural-limit
seed: 1
lease: 48h
sites:
  - {name: town, count: 6, devices: 6, networks: [flat], uplink: {delay: 15ms, jitter: 5ms, loss: 0.002}}
  - {name: dsl, count: 6, devices: 6, spread: 0.4, networks: [flat], uplink: {delay: 30ms, jitter: 10ms, loss: 0.01, kbit: 2000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: mobile, count: 4, devices: 5, networks: [flat], uplink: {delay: 45ms, jitter: 30ms, loss: 0.02, burst: 100ms, kbit: 4000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 4, devices: 5, networks: [flat], uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit: 1500, queue: 600ms, nat: easy}}
traffic:
  - {kind: probes, every: 250ms}
  - {kind: bulk, from: ["dsl*-1", "mobile*-1", "satellite*-1"], to: "town*-2", size: 3000000, every: 10ms}
steps:
  - {at: 5s, do: kill, on: [dsl1-gateway, satellite1-gateway]}
  - {at: 5s, do: lie, on: [town6-gateway, satellite2-gateway]}
  - {at: 24s, do: steal, on: ["town*-3", "town*-4", "town*-5"], each: 2s, rate: 200, for: 18s}
  - {at: 34s, do: remove, on: ["town*-3", "town*-4", "town*-5"], each: 2s}
  - {at: 60s, do: steal, on: [dsl2-2, mobile2-2], each: 2s, rate: 200, for: 18s}
  - {at: 70s, do: remove, on: [dsl2-2, mobile2-2], each: 2s}
duration: 105s
limits: {cut_off: 600ms}
expect: [limits, one-chain, never-lost, members-only, cut-off, tunnels]
