# Eight laptops behind hard NATs each send 1 Mbit/s of UDP, which three hubs of 1 Mbit/s must relay. A theft is signed at three desks.
# Right answer: the signatures meet at once, and the thief is cut off while the laptops still send. They stop at 80 s.
version: 1
name: full-relays
seed: 721069
lease: 2m
history: {entries: 20, members: 300}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 3, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms, kbit: 1000, queue: 800ms}}
  - {name: van, count: 10, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.01, nat: hard}}
  - {name: ward, count: 2, devices: 8, uplink: {delay: 25ms, nat: hard}}
traffic:
  - {kind: probes, from: "ward*", every: 500ms}
  - {kind: probes, from: "van[1-8]", to: "van[1-8]", every: 10ms, size: 1200}
steps:
  - {at: 20s, do: remove, on: ward1-1}
  - {at: 80s, do: stop, on: "van[1-8]"}
duration: 115s
expect: [one-chain, never-lost, cut-off]
