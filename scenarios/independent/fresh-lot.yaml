# A large removal names a member that has only just been added, beside old thieves. Lone laptops whose one link
# is to a withholding hub lack that entry, and so cannot unpack the order. A second one meets laptops that come back from a partition.
version: 1
name: fresh-lot
seed: 720857
lease: 48h
history: {entries: 20, members: 400}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 4, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 16, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.02, nat: hard}}
  - {name: hotel, count: 5, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: yard, devices: 5, networks: [fleet], uplink: {delay: 25ms, nat: easy}}
devices:
  - {on: "yard-[34]", joining: true}
traffic:
  - {kind: probes, from: ["van?", "hotel*"], to: "van?", every: 500ms}
steps:
  - {at: 1s, do: steal, on: "yard-[12]", rate: 60}
  - {at: 15s, do: withhold, on: [hub1-gateway, hub2-gateway], for: 90s}
  - {at: 16s, do: add, on: yard-3}
  - {at: 18s, do: remove, on: [yard-1, yard-3], logged: 300}
  - {at: 55s, do: partition, on: ["van[1-6]", "hotel[12]"], for: 8s}
  - {at: 56s, do: add, on: yard-4}
  - {at: 62s, do: remove, on: [yard-2, yard-4, "van1[0-6]"]}
duration: 125s
expect: [one-chain, never-lost, members-only, cut-off, tunnels]
