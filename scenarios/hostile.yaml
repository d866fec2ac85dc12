# Promise: forged, replayed and older input is refused, and devices trust no path.
# Gateways withhold or lie, members flood, links work one way only, clocks and
# addresses change, and removals still reach everyone.
version: 1
name: hostile
seed: 1
lease: 48h
history: {entries: 50}
sites:
  - {name: clinic, count: 10, devices: 8, spread: 0.4}
traffic:
  - {kind: probes}
  - {kind: probes, flows: 10, across: true}
  - {kind: requests, flows: 20}
steps:
  - {at: 1s, do: bad-input, on: [vouchers, "*-2"]}
  - {at: 2s, do: withhold, on: clinic4-gateway}
  - {at: 2s, do: lie, on: clinic5-gateway}
  - {at: 2s, do: flood, on: [clinic6-1, clinic7-1, clinic1-3]}
  - {at: 3s, do: clock, on: clinic8-1, year: 1970}
  - {at: 3s, do: clock, on: clinic8-gateway, year: 2099}
  - {at: 4s, do: move, on: laptops, pick: 4}
  - {at: 5s, do: partition, on: clinic9, one_way: true, for: 5s}
  - {at: 6s, do: remove, on: [clinic4-3, clinic5-3, clinic6-3, clinic9-3], each: 2s, stolen: true}
  - {at: 16s, do: bad-input, on: "*-2"}
duration: 45s
expect: [one-chain, never-lost, quorum, refusals, members-only, cut-off, tunnels]
