# The log has over 15,000 members, so callers take turns, hubs let them rest, and devices wait before they dial TCP.
# Two hubs are short of processor time, two lie or withhold, and the admins sign at lone laptops. Sites lose UDP just before an order.
version: 1
name: large-and-late
seed: 730357
lease: 60s
history: {entries: 20, members: 16000}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 5, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 10, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.01, nat: hard}}
  - {name: hotel, count: 3, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: yard, devices: 7, networks: [fleet], uplink: {delay: 25ms, nat: easy}}
devices:
  - {on: "hub[34]-gateway", cpu: 0.04}
traffic:
  - {kind: probes, from: ["van*", "hotel*"], to: ["van*", "hotel*"], every: 250ms}
  - {kind: requests, from: "van*", to: "van*", flows: 4}
steps:
  - {at: 1s, do: steal, on: "yard-[1-6]", rate: 20}
  - {at: 10s, do: lie, on: hub1-gateway, for: 100s}
  - {at: 10s, do: withhold, on: hub2-gateway, for: 100s}
  - {at: 12s, do: remove, on: yard-1, approvals: [{admin: admin1, place: van1-1}, {admin: admin2, place: van2-1, after: 6s}, {admin: admin3, place: hotel1-1, after: 8s}, {admin: admin4, place: van3-1, after: 10s}, {admin: admin5, place: van4-1, after: 12s}]}
  - {at: 39s, do: uplink, on: "van[5-7]", uplink: {delay: 30ms, nat: hard, tcp_only: true, tcp_port: 443}, for: 40s}
  - {at: 40s, do: remove, on: yard-2, logged: 500}
  - {at: 55s, do: pause, on: hub5-gateway, for: 12s}
  - {at: 56s, do: remove, on: yard-3}
  - {at: 72s, do: old-disk, on: [hub3-gateway, "van[89]", hotel2], for: 1s}
  - {at: 73s, do: remove, on: "yard-[456]", each: 2s}
duration: 135s
expect: [one-chain, never-lost, members-only, cut-off, resume, tunnels]
