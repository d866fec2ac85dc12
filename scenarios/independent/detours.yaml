# Connected, but not directly. One site reaches only one other site. At another,
# a single laptop has the uplink. At a third, the gateway is dead and only half of
# the vouchers can be reached. Removals must arrive within 30 s all the same.
version: 1
name: detours
seed: 731010
lease: 48h
sites:
  - {name: town, count: 7, devices: 2, networks: [flat]}
  - {name: spur, devices: 5, networks: [flat]}
  - {name: tether, devices: 9, networks: [flat]}
  - {name: half, devices: 5, networks: [flat]}
  - {name: home, count: 2, devices: 1, no_gateway: true, networks: [flat]}
traffic:
  - {kind: probes, every: 200ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: [spur-4, tether-8, half-4], rate: 80}
  - {at: 5s, do: partition, on: spur, from: [all, "!spur", "!town6"], for: 50s}
  - {at: 5s, do: partition, on: [tether, "!tether-5"], from: [all, "!tether"], for: 50s}
  - {at: 5s, do: partition, on: half, from: [all, "!half", "!town[4567]"], for: 50s}
  - {at: 5s, do: partition, on: "home*", from: [all, "!home*", "!town7"], for: 50s}
  - {at: 5s, do: kill, on: half-gateway, for: 50s}
  - {at: 8s, do: remove, on: [spur-4, tether-8, half-4], each: 4s}
duration: 82s
expect: [one-chain, never-lost, quorum, members-only, cut-off, tunnels]
