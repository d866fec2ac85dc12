# In a log of over 15,000, members flood the hubs with junk and replays, two of them over TCP. Orders come in a rush, some in pieces,
# while one hub lies and another stands still. The flooders are among those removed.
version: 1
name: large-flood
seed: 730807
lease: 2m
history: {entries: 20, members: 16000}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 4, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 7, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.02, nat: hard}}
  - {name: hotel, count: 6, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: yard, devices: 7, networks: [fleet], uplink: {delay: 25ms, nat: easy}}
traffic:
  - {kind: probes, from: ["van[3-7]", "hotel[3-6]"], to: ["van[3-7]", "hotel[3-6]"], every: 100ms}
  - {kind: requests, from: "hotel[3-6]", to: "van[3-7]"}
steps:
  - {at: 1s, do: steal, on: "yard-[1-6]", rate: 20}
  - {at: 5s, do: flood, on: ["van[12]", "hotel[12]"], rate: 1500, for: 70s}
  - {at: 10s, do: lie, on: hub1-gateway, for: 65s}
  - {at: 15s, do: remove, on: yard-1, logged: 450}
  - {at: 30s, do: pause, on: hub2-gateway, for: 15s}
  - {at: 31s, do: remove, on: "yard-[2-5]", each: 300ms}
  - {at: 55s, do: remove, on: [yard-6, van1-1, hotel1-1], logged: 3000}
duration: 110s
expect: [one-chain, never-lost, members-only, cut-off, tunnels]
