# Four regions, each of a reachable hub and a site that has only TCP, are cut off for so long that
# they take the towns for gone. They miss a removal. Then only the sites with TCP heal, 15 s apart.
version: 1
name: tcp-heal
seed: 1150882
lease: 48h
sites:
  - {name: town, count: 4, devices: 2, uplink: {delay: 10ms}}
  - {name: hub, count: 4, devices: 2, uplink: {delay: 20ms}}
  - {name: wall, count: 4, devices: 5, uplink: {delay: 30ms, tcp_only: true, nat: hard}}
traffic:
  - {kind: probes, from: "wall*", every: 250ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: "wall*-3", rate: 30}
  - {at: 18s, do: partition, on: hub1, from: [all, "!hub1", "!wall1"], for: 190s}
  - {at: 18s, do: partition, on: hub2, from: [all, "!hub2", "!wall2"], for: 190s}
  - {at: 18s, do: partition, on: hub3, from: [all, "!hub3", "!wall3"], for: 190s}
  - {at: 18s, do: partition, on: hub4, from: [all, "!hub4", "!wall4"], for: 190s}
  - {at: 18s, do: partition, on: wall1, from: [all, "!hub1", "!wall1"], for: 105s}
  - {at: 18s, do: partition, on: wall2, from: [all, "!hub2", "!wall2"], for: 120s}
  - {at: 18s, do: partition, on: wall3, from: [all, "!hub3", "!wall3"], for: 135s}
  - {at: 18s, do: partition, on: wall4, from: [all, "!hub4", "!wall4"], for: 150s}
  - {at: 23s, do: remove, on: "wall*-3"}
duration: 235s
expect: [one-chain, never-lost, quorum, members-only, cut-off, tunnels, integrity]
