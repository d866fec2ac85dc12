# Lone laptops, which follow only outcomes, hang on thin hubs that stand still, withhold or lie, while admins sign
# at such laptops. Some pass only TCP. Each hub in turn misses an order, and the entries that follow it.
version: 1
name: late-hubs
seed: 720419
lease: 48h
history: {entries: 20, members: 400}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 4, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms, kbit: 512, queue: 500ms}}
  - {name: van, count: 14, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.01, nat: hard}}
  - {name: hotel, count: 5, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: ward, devices: 8, uplink: {delay: 25ms, nat: easy}}
traffic:
  - {kind: probes, every: 1s}
steps:
  - {at: 1s, do: steal, on: "ward-[1234]", rate: 20}
  - {at: 15s, do: withhold, on: hub1-gateway, for: 85s}
  - {at: 15s, do: partition, on: hub2, from: [hub1, hub3, hub4], for: 85s}
  - {at: 17s, do: remove, on: ward-1, logged: 100, approvals: [{admin: admin1, place: van1-1}, {admin: admin2, place: van2-1, after: 6s}, {admin: admin3, place: hotel1-1, after: 8s}, {admin: admin4, place: van3-1, after: 10s}, {admin: admin5, place: hotel2-1, after: 12s}]}
  - {at: 45s, do: pause, on: hub3-gateway, for: 12s}
  - {at: 46s, do: remove, on: ward-2}
  - {at: 47s, do: restart, on: "hotel[345]"}
  - {at: 62s, do: lie, on: hub4-gateway, for: 38s}
  - {at: 63s, do: remove, on: "ward-[34]", each: 1s}
duration: 130s
expect: [one-chain, never-lost, members-only, cut-off, tunnels]
