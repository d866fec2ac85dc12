# The hubs and satellite sites of co-op-rural-faults, with the same keys. Eight removals come in calm.
# Then satellite3 loses its gateway, one of its first four hubs lies, and the other three are cut off just before the ninth.
version: 1
name: far-sites
seed: 1
lease: 48h
history: {entries: 100, authority: 20}
sites:
  - {name: town, count: 8, devices: 2, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 100000, kbit_down: 100000}}
  - {name: forwarded, count: 20, devices: 1, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 9, devices: 3, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: satellite, count: 8, devices: 6, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
traffic:
  - {kind: probes, from: "satellite3-2", to: "satellite3-3", every: 500ms}
steps:
  - {at: 12s, do: remove, on: "dsl[1-8]-2", pick: 8, each: 1500ms, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 1s}]}
  - {at: 25s, do: kill, on: satellite3-gateway}
  - {at: 25s, do: lie, on: forwarded2-gateway}
  - {at: 38s, do: remove, on: dsl9-2, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 2s}]}
  - {at: 40s, do: partition, on: "forwarded1?", for: 6s}
duration: 50s
expect: [one-chain, cut-off]
