# Short leases at lone laptops and a clinic, past two lying hubs. The clinic and two laptops can then reach only the liars,
# and must lapse. The rest must keep their leases while hubs come back on old disks, and a large removal rotates the secret.
version: 1
name: lone-leases
seed: 720523
lease: 30s
history: {entries: 20, members: 200}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 6, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 10, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.02, nat: easy}}
  - {name: ward, devices: 7, no_gateway: true, uplink: {delay: 25ms, nat: easy}}
  - {name: town, devices: 6, uplink: {delay: 25ms, nat: easy}}
traffic:
  - {kind: pairs, from: [ward, town], every: 400ms}
  - {kind: probes, from: "van*", every: 250ms}
steps:
  - {at: 1s, do: steal, on: [ward-1, van10, town-1], rate: 40}
  - {at: 3s, do: save-disk, on: [hub3-gateway, hub4-gateway, ward-3, van3]}
  - {at: 8s, do: lie, on: [hub1-gateway, hub2-gateway], for: 80s}
  - {at: 9s, do: partition, on: [ward, van1, van2, hub1, hub2], for: 79s}
  - {at: 11s, do: remove, on: [ward-1, van10], logged: 40}
  - {at: 25s, do: old-disk, on: [hub3-gateway, ward-3, van3], for: 1s}
  - {at: 48s, do: old-disk, on: hub4-gateway, for: 1s}
  - {at: 50s, do: remove, on: town-1}
duration: 125s
expect: [one-chain, never-lost, members-only, cut-off, lapse, tunnels]
