# Only three of thirteen gateways can be reached from outside, and three sites have
# TCP alone. Two of the three withhold, which is M-1. Later they behave, and the third
# dies. Each time, thieves behind the walls are removed.
version: 1
name: few-hubs
seed: 950888
lease: 48h
sites:
  - {name: hill, count: 4, devices: 4, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: far, count: 3, devices: 4, uplink: {delay: 60ms, loss: 0.02, burst: 150ms, nat: hard, nat_timeout: 30s}}
  - {name: wall, count: 3, devices: 4, uplink: {delay: 30ms, tcp_only: true, nat: hard}}
  - {name: town, count: 3, devices: 1, uplink: {delay: 10ms}}
  - {name: home, count: 3, devices: 1, no_gateway: true, networks: [wall1], uplink: {delay: 40ms, tcp_only: true, nat: hard}}
traffic:
  - {kind: probes, every: 250ms}
  - {kind: bulk, from: "home*", to: "wall1-[12]", size: 200000, every: 2s}
steps:
  - {at: 1s, do: steal, on: ["far*-3", "wall*-3"], rate: 40}
  - {at: 14s, do: withhold, on: "town[12]-gateway", for: 40s}
  - {at: 16s, do: remove, on: [far1-3, wall1-3, wall2-3]}
  - {at: 30s, do: move, on: ["wall2-*", far2-gateway]}
  - {at: 55s, do: power-loss, on: [town3-gateway, wall3-gateway], for: 45s}
  - {at: 56s, do: remove, on: [far2-3, far3-3, wall3-3]}
duration: 135s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
