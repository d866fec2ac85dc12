# At production timers, everything that may hide a removal from a clinic at once:
# M-1 = 2 lying gateways, thieves that pass nothing on, neighbours that fall
# asleep just before the order, and gateways that flood the others.
version: 1
name: eclipse
seed: 731616
lease: 48h
sites:
  - {name: town, count: 7, devices: 2, uplink: {delay: 10ms}}
  - {name: ward, count: 2, devices: 9, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: home, count: 6, devices: 1, no_gateway: true, networks: [ward1], uplink: {delay: 30ms, nat: hard}}
traffic:
  - {kind: probes, every: 250ms}
steps:
  - {at: 1s, do: steal, on: "ward*-[78]", rate: 40}
  - {at: 6s, do: withhold, on: "ward*-[78]"}
  - {at: 6s, do: lie, on: "ward*-gateway", for: 48s}
  - {at: 6s, do: flood, on: "town[45]-gateway", rate: 2000, for: 40s}
  - {at: 11s, do: suspend, on: "ward*-[1234]", by: 1h, for: 40s}
  - {at: 11s, do: pause, on: "town[67]-gateway", for: 40s}
  - {at: 12s, do: remove, on: "ward*-[78]"}
duration: 86s
expect: [one-chain, never-lost, members-only, cut-off, tunnels]
