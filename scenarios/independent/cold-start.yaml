# Every daemon starts at once, most behind NAT. Then all lose power just after a
# removal, and come back together: three gateways stay dead, one clinic has no
# uplink and new addresses, and some laptops have no battery for their clock.
version: 1
name: cold-start
seed: 840117
lease: 40s
cold_start: true
history: {entries: 200, authority: 3}
sites:
  - {name: town, count: 5, devices: 3}
  - {name: hill, count: 4, devices: 4, uplink: {delay: 40ms, nat: easy}}
  - {name: far, count: 4, devices: 4, uplink: {delay: 100ms, loss: 0.01, kbit: 2000, queue: 400ms, nat: hard}}
devices:
  - {on: ["hill*-1", "far*-1"], no_battery: true}
  - {on: ["hill4-*", far4-2], behind: 150}
  - {on: hill3-3, joining: true}
traffic:
  - {kind: pairs, every: 400ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: [hill1-3, far1-3, far2-3], rate: 60}
  - {at: 1s, do: kill, on: [town4-gateway, hill2-gateway], for: 2s}
  - {at: 5s, do: remove, on: hill1-3}
  - {at: 12s, do: power-loss, on: [all, "!hill1-gateway", "!far1-gateway", "!town5-gateway"], for: 3s}
  - {at: 12s, do: power-loss, on: [hill1-gateway, far1-gateway, town5-gateway], for: 48s}
  - {at: 13s, do: partition, on: far2, for: 20s}
  - {at: 14s, do: move, on: "far2-*"}
  - {at: 24s, do: remove, on: [far1-3, far2-3]}
  - {at: 40s, do: add, on: hill3-3}
duration: 100s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
