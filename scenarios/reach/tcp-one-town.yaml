# Target: 20 s after a partition heals in any part. Twelve sites with only TCP are each cut off with one reachable
# site for 150 s, and then regain one more gateway, which holds a removal.
version: 1
name: tcp-one-town
seed: 1
lease: 48h
sites:
  - {name: desk, devices: 2, uplink: {delay: 10ms}}
  - {name: hub, count: 12, devices: 2, uplink: {delay: 20ms}}
  - {name: wall, count: 12, devices: 5, uplink: {delay: 30ms, tcp_only: true, nat: hard}}
  - {name: far, count: 8, devices: 1, uplink: {delay: 20ms}}
traffic:
  - {kind: probes, from: "wall*", every: 1s}
steps:
  - {at: 1s, do: steal, on: "wall*-3", rate: 10}
  - {at: 18s, do: partition, on: "far*"}
  - {at: 18s, do: partition, on: hub1, from: [all, "!hub1", "!wall1"]}
  - {at: 18s, do: partition, on: wall1, from: [all, "!hub1", "!wall1", "!desk"]}
  - {at: 18s, do: partition, on: hub2, from: [all, "!hub2", "!wall2"]}
  - {at: 18s, do: partition, on: wall2, from: [all, "!hub2", "!wall2", "!desk"]}
  - {at: 18s, do: partition, on: hub3, from: [all, "!hub3", "!wall3"]}
  - {at: 18s, do: partition, on: wall3, from: [all, "!hub3", "!wall3", "!desk"]}
  - {at: 18s, do: partition, on: hub4, from: [all, "!hub4", "!wall4"]}
  - {at: 18s, do: partition, on: wall4, from: [all, "!hub4", "!wall4", "!desk"]}
  - {at: 18s, do: partition, on: hub5, from: [all, "!hub5", "!wall5"]}
  - {at: 18s, do: partition, on: wall5, from: [all, "!hub5", "!wall5", "!desk"]}
  - {at: 18s, do: partition, on: hub6, from: [all, "!hub6", "!wall6"]}
  - {at: 18s, do: partition, on: wall6, from: [all, "!hub6", "!wall6", "!desk"]}
  - {at: 18s, do: partition, on: hub7, from: [all, "!hub7", "!wall7"]}
  - {at: 18s, do: partition, on: wall7, from: [all, "!hub7", "!wall7", "!desk"]}
  - {at: 18s, do: partition, on: hub8, from: [all, "!hub8", "!wall8"]}
  - {at: 18s, do: partition, on: wall8, from: [all, "!hub8", "!wall8", "!desk"]}
  - {at: 18s, do: partition, on: hub9, from: [all, "!hub9", "!wall9"]}
  - {at: 18s, do: partition, on: wall9, from: [all, "!hub9", "!wall9", "!desk"]}
  - {at: 18s, do: partition, on: hub10, from: [all, "!hub10", "!wall10"]}
  - {at: 18s, do: partition, on: wall10, from: [all, "!hub10", "!wall10", "!desk"]}
  - {at: 18s, do: partition, on: hub11, from: [all, "!hub11", "!wall11"]}
  - {at: 18s, do: partition, on: wall11, from: [all, "!hub11", "!wall11", "!desk"]}
  - {at: 18s, do: partition, on: hub12, from: [all, "!hub12", "!wall12"]}
  - {at: 18s, do: partition, on: wall12, from: [all, "!hub12", "!wall12", "!desk"]}
  - {at: 18s, do: partition, on: desk, from: "wall*", for: 150s}
  - {at: 23s, do: remove, on: "wall*-3", approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 1s}]}
duration: 205s
limits: {cut_off: 20s}
expect: [cut-off, limits]
