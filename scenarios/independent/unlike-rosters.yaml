# A removal of hundreds goes packed, to devices that know other members than its signers do: some are
# 40 entries behind, some come back on old disks, and some have missed the removal before it. Two of the listed hubs lie.
version: 1
name: unlike-rosters
seed: 720311
lease: 48h
history: {entries: 60, members: 1500}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 5, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 12, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, jitter: 10ms, loss: 0.03, nat: hard}}
  - {name: hotel, count: 3, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: ward, devices: 9, networks: [fleet], uplink: {delay: 25ms, loss: 0.01, nat: easy}}
devices:
  - {on: [van1, van2, ward-8], behind: 40, off: true}
traffic:
  - {kind: probes, every: 250ms}
steps:
  - {at: 1s, do: steal, on: [van11, van12, "ward-[12]"], rate: 40}
  - {at: 2s, do: save-disk, on: [van3, van4, hotel1, ward-3, hub3-gateway]}
  - {at: 5s, do: lie, on: [hub1-gateway, hub2-gateway], for: 100s}
  - {at: 6s, do: partition, on: [van5, hotel2], for: 22s}
  - {at: 8s, do: remove, on: [van11, ward-1], logged: 300}
  - {at: 26s, do: start, on: behind}
  - {at: 26s, do: old-disk, on: [van3, van4, hotel1, ward-3, hub3-gateway], for: 1s}
  - {at: 28s, do: remove, on: van12}
  - {at: 60s, do: kill, on: ward-gateway, for: 36s}
  - {at: 61s, do: remove, on: ward-2}
duration: 135s
expect: [one-chain, never-lost, members-only, cut-off, resume, tunnels]
