# Four regions are cut off for two minutes, so that each side takes the others for gone, and they miss a
# removal. No tunnel leaves a site, so only housekeeping can notice a heal. In the north, one site
# behind a hard NAT heals alone. The south heals towards half of the towns, over bad links. The east
# has only TCP, so it loses even its own sites, and heals whole. So does the west, whose gateways have moved.
version: 1
name: late-heal
seed: 1150222
lease: 48h
sites:
  - {name: town, count: 12, devices: 2, uplink: {delay: 10ms}}
  - {name: north-hub, count: 2, devices: 2, uplink: {delay: 15ms}}
  - {name: north-hill, count: 2, devices: 5, uplink: {delay: 60ms, loss: 0.03, burst: 150ms, nat: hard, nat_timeout: 20s}}
  - {name: south-hub, count: 2, devices: 2, uplink: {delay: 150ms, jitter: 40ms, loss: 0.05, burst: 200ms}}
  - {name: south-ward, devices: 5, uplink: {delay: 300ms, loss: 0.05, nat: easy, nat_timeout: 20s}}
  - {name: east-hub, devices: 2, uplink: {delay: 20ms, tcp_only: true}}
  - {name: east-wall, devices: 5, uplink: {delay: 30ms, tcp_only: true, nat: hard}}
  - {name: west-hub, devices: 2, uplink: {delay: 20ms, loss: 0.02}}
  - {name: west-ward, count: 2, devices: 5, uplink: {delay: 40ms, loss: 0.02, nat: easy}}
traffic:
  - {kind: probes, every: 250ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: ["*hill*-3", "*ward*-3", east-wall-3], rate: 30}
  - {at: 25s, do: partition, on: ["north*", "!north-hill1"], from: [all, "!north*"], for: 165s}
  - {at: 25s, do: partition, on: north-hill1, from: [all, "!north*"], for: 115s}
  - {at: 25s, do: partition, on: "south*", from: [all, "!south*", "!town[1-6]"], for: 165s}
  - {at: 25s, do: partition, on: "town[1-6]", from: "south*", for: 120s}
  - {at: 25s, do: partition, on: "east*", for: 110s}
  - {at: 25s, do: partition, on: "west*", for: 125s}
  - {at: 30s, do: remove, on: ["*hill*-3", "*ward*-3", east-wall-3]}
  - {at: 70s, do: move, on: [west-hub-gateway, west-ward1-gateway, town8-gateway]}
  - {at: 80s, do: power-loss, on: town9-gateway, for: 100s}
random:
  - {from: 20s, until: 180s, every: 5s, faults: [{do: power-loss, on: ["*hill*-4", "*ward*-4"], for: 1s}]}
duration: 225s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
