# 130 lone laptops, and three hubs with 2 Mbit/s each. One hub dies as a removal of 1,000 is signed, and a theft follows. Nobody lies.
version: 1
name: dead-hub-and-a-list
seed: 9101
lease: 10m
history: {entries: 20, members: 16000}
sites:
  - {name: desk, count: 3, devices: 1, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 3, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms, kbit_up: 2000, queue: 200ms}}
  - {name: van, count: 130, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.01, nat: hard}}
  - {name: yard, devices: 7, networks: [fleet], uplink: {delay: 25ms, nat: easy}}
traffic:
  - {kind: probes, from: "van1?", to: "van2?", every: 1s}
steps:
  - {at: 1s, do: steal, on: "yard-[1-6]", rate: 5}
  - {at: 16s, do: kill, on: hub1-gateway}
  - {at: 15s, do: remove, on: yard-1, logged: 1000}
  - {at: 21s, do: remove, on: yard-2}
duration: 60s
