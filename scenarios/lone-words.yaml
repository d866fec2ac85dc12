# An admin signs a removal at a lone laptop that has no uplink, and that restarts before it has one. The hub that it links to withholds.
# Right answer: the signature reaches the next admin's desk within seconds.
version: 1
name: lone-words
seed: 730581
lease: 48h
history: {entries: 20, members: 300}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 4, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 8, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, nat: hard}}
  - {name: yard, devices: 9, networks: [fleet], uplink: {delay: 25ms, nat: easy}}
traffic:
  - {kind: probes, from: "van*", to: "van*", every: 500ms}
steps:
  - {at: 5s, do: withhold, on: "hub[12]-gateway"}
  - {at: 8s, do: partition, on: "van*", for: 12s}
  - {at: 10s, do: remove, on: yard-6, approvals: [{admin: admin1, place: van6-1}, {admin: admin2, after: 15s}, {admin: admin3}, {admin: admin4}, {admin: admin5}]}
  - {at: 17s, do: restart, on: "van*"}
duration: 60s
