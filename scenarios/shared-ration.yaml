# One laptop floods thin relays with UDP, beside light relayed flows: those of other laptops, and a server's to twelve clients.
# Right answer: the light flows go on, and two thefts are cut off. One of the thieves is the laptop that floods.
# The server suffers only if the thief floods the same hub, which differs from run to run.
version: 1
name: shared-ration
seed: 730111
lease: 2m
declared_uplinks: true
history: {entries: 20, members: 300}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 3, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms, kbit: 1500, queue: 500ms}}
  - {name: hog, count: 4, devices: 1, no_gateway: true, networks: [hogs], uplink: {delay: 20ms, nat: hard}}
  - {name: server, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 10ms, nat: hard}}
  - {name: van, count: 9, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, nat: hard}}
  - {name: hotel, count: 3, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
traffic:
  - {kind: probes, from: hog1-1, to: "hog[234]", flows: 8, every: 10ms, size: 1200}
  - {kind: probes, from: server-1, to: ["van*", "hotel*"], flows: 12, every: 100ms, size: 600}
  - {kind: probes, from: ["van*", "hotel*"], to: server-1, every: 100ms, size: 200}
  - {kind: requests, from: ["van*", "hotel*"], to: server-1}
steps:
  - {at: 30s, do: remove, on: van9-1, stolen: true}
  - {at: 50s, do: steal, on: hog1-1}
  - {at: 55s, do: remove, on: hog1-1}
duration: 95s
expect: [one-chain, never-lost, members-only, cut-off, tunnels]
