# A listed hub is stolen and goes on serving its lone laptops, beside a second hub that lies. It is removed in a lot of hundreds.
# Its callers must drop it, find another hub, keep their leases, and obey the next removal.
version: 1
name: stolen-hub
seed: 720961
lease: 40s
history: {entries: 20, members: 300}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 6, devices: 1, networks: [fleet], tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 18, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.01, nat: hard}}
  - {name: hotel, count: 5, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
traffic:
  - {kind: probes, from: ["van?", "hotel*"], to: "van?", every: 500ms}
steps:
  - {at: 1s, do: steal, on: [hub1-gateway, van18], rate: 60}
  - {at: 2s, do: save-disk, on: [hub3-gateway, van1, van2, hotel1]}
  - {at: 12s, do: lie, on: [hub1-gateway, hub2-gateway]}
  - {at: 14s, do: remove, on: hub1-gateway, logged: 250}
  - {at: 50s, do: old-disk, on: [hub3-gateway, van1, van2, hotel1], for: 1s}
  - {at: 53s, do: remove, on: van18}
  - {at: 95s, do: behave, on: hub2-gateway}
duration: 120s
expect: [one-chain, never-lost, members-only, cut-off, tunnels]
