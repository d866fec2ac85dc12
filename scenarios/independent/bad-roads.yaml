# Most sites are behind NAT, a firewall or a bad link. Gateways die and move, one
# withholds, members flood, and thieves sit at the sites that are hardest to reach.
version: 1
name: bad-roads
seed: 730707
lease: 60s
sites:
  - {name: town, count: 3, devices: 3, networks: [flat], uplink: {delay: 10ms}}
  - {name: hard, count: 2, devices: 4, networks: [flat], uplink: {delay: 40ms, jitter: 20ms, loss: 0.03, burst: 150ms, nat: hard, nat_timeout: 20s, mtu: 1280}}
  - {name: easy, count: 2, devices: 4, networks: [flat], uplink: {delay: 250ms, loss: 0.02, kbit: 1000, queue: 500ms, nat: easy}}
  - {name: wall, devices: 4, networks: [flat], uplink: {delay: 30ms, tcp_only: true, nat: hard}}
  - {name: home, count: 3, devices: 1, no_gateway: true, networks: [flat], uplink: {delay: 50ms, loss: 0.01, nat: hard}}
devices:
  - {on: hard2-3, joining: true}
traffic:
  - {kind: probes, every: 250ms}
  - {kind: requests, flows: 8}
  - {kind: bulk, from: "easy*-1", to: "town*-2", size: 300000}
steps:
  - {at: 1s, do: steal, on: [hard1-3, easy1-3, wall-3], rate: 40}
  - {at: 6s, do: flood, on: [easy2-2, town3-2], rate: 200, for: 40s}
  - {at: 8s, do: withhold, on: hard1-gateway, for: 40s}
  - {at: 12s, do: kill, on: wall-gateway, for: 25s}
  - {at: 14s, do: remove, on: [hard1-3, easy1-3, wall-3], each: 8s}
  - {at: 21s, do: move, on: [easy1-gateway, home1-1]}
  - {at: 22s, do: kill, on: town1-gateway, for: 10s}
  - {at: 36s, do: add, on: hard2-3}
  - {at: 40s, do: move, on: town2-gateway}
  - {at: 42s, do: power-loss, on: [home2-1, hard2-gateway], for: 2s}
duration: 95s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
