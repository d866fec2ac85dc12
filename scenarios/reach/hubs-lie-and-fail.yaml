# Of seven listed hubs, two lie, two stand still for 30 s, and the other three die as those return. Eight devices are stolen meanwhile.
# A quarter of the devices are alone, and so have one link.
version: 1
name: hubs-lie-and-fail
seed: 77
lease: 2m
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: town, count: 7, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms, kbit: 10000, queue: 200ms}}
  - {name: clinic, count: 2, devices: 24, networks: [flat], uplink: {delay: 25ms, loss: 0.01, kbit: 2000, queue: 300ms, nat: easy}}
  - {name: walled, devices: 14, networks: [flat], uplink: {delay: 25ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: road, count: 24, devices: 1, no_gateway: true, networks: [flat], uplink: {delay: 40ms, loss: 0.03, burst: 150ms, nat: hard}}
traffic:
  - {kind: probes, from: ["road*", "clinic*"], flows: 12, every: 1s}
steps:
  - {at: 1s, do: lie, on: [town1-gateway, town2-gateway]}
  - {at: 3s, do: remove, on: [road1-1], stolen: true}
  - {at: 5s, do: pause, on: [town3-gateway, town4-gateway], for: 30s}
  - {at: 6s, do: remove, on: [clinic1-9], stolen: true}
  - {at: 20s, do: remove, on: [road2-1, road3-1, clinic2-7, walled-9], each: 300ms, stolen: true}
  - {at: 35s, do: kill, on: [town5-gateway, town6-gateway, town7-gateway]}
  - {at: 35200ms, do: remove, on: [road4-1], stolen: true}
  - {at: 40s, do: renumber, on: ["road1?", walled]}
  - {at: 40100ms, do: remove, on: [road5-1], stolen: true}
duration: 75s
expect: [cut-off]
