# Relayed UDP overfills four thin hubs. One lies, one withholds, and the other two restart, which leaves the desks linked only to those that lie.
# Right answer: each proposal reaches the next admin.
version: 1
name: rations-and-liars
seed: 730223
lease: 60s
history: {entries: 20, members: 300}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 4, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms, kbit: 1000, queue: 800ms}}
  - {name: van, count: 8, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.01, nat: hard}}
  - {name: hotel, count: 3, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: ward, count: 2, devices: 5, networks: [fleet], uplink: {delay: 25ms, nat: hard}}
traffic:
  - {kind: probes, from: "ward*", to: "ward*", every: 500ms}
  - {kind: probes, from: ["van*", "hotel[12]"], to: "van*", every: 10ms, size: 1200}
steps:
  - {at: 1s, do: steal, on: "ward1-[1-4]", rate: 20}
  - {at: 10s, do: lie, on: hub1-gateway, for: 95s}
  - {at: 20s, do: remove, on: ward1-1}
  - {at: 40s, do: old-disk, on: hub3-gateway, for: 1s}
  - {at: 42s, do: remove, on: ward1-2, logged: 200}
  - {at: 65s, do: withhold, on: hub2-gateway, for: 40s}
  - {at: 66s, do: restart, on: [hub4-gateway, "hotel*"]}
  - {at: 70s, do: remove, on: "ward1-[34]", each: 3s}
  - {at: 110s, do: stop, on: ["van*", "hotel[12]"]}
duration: 140s
expect: [one-chain, never-lost, members-only, cut-off]
