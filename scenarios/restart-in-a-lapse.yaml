# A known issue: this fails the check 'lapse'. Laptops restart at a dark site after their leases have lapsed. A peer with no
# session sends to them before the uplink returns, and those packets arrive after the renewal.
version: 1
name: restart-in-a-lapse
seed: 7308
lease: 20s
sites:
  - {name: desk, count: 4, devices: 1, uplink: {delay: 10ms}, tcp_endpoint: 443}
  - {name: sat, devices: 4, networks: [fleet], uplink: {delay: 100ms, nat: hard}}
  - {name: wall, devices: 3, networks: [fleet], uplink: {delay: 25ms, nat: hard, tcp_only: true, tcp_port: 443}}
traffic:
  - {kind: probes, from: [wall-1, wall-2], to: [sat-1, sat-2, sat-3], every: 900ms, flows: 6}
steps:
  - {at: 2s, do: partition, on: sat, for: 32s}
  - {at: 26s, do: restart, on: [sat-1, sat-2, sat-3]}
  - {at: 29s, do: restart, on: [wall-1, wall-2]}
duration: 48s
expect: [lapse]
