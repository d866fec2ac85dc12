# Target: 30 s by any other route. Three reachable sites are cut off, and each then regains one site behind NAT,
# which it cannot dial and which has lost nothing else.
version: 1
name: one-site-of-the-rest
seed: 1
lease: 48h
sites:
  - {name: desk, devices: 3, uplink: &open {delay: 25ms, loss: 0.01}}
  - {name: town, count: 12, devices: 2, uplink: *open}
  - {name: lost, count: 3, devices: 3, uplink: *open}
  - {name: dsl, count: 6, devices: 4, uplink: {delay: 25ms, loss: 0.01, nat: hard}}
steps:
  - {at: 8s, do: partition, on: lost1, from: [all, "!lost1", "!dsl1"]}
  - {at: 8s, do: partition, on: lost2, from: [all, "!lost2", "!dsl2"]}
  - {at: 8s, do: partition, on: lost3, from: [all, "!lost3", "!dsl3"]}
  - {at: 8s, do: partition, on: "lost*", for: 45s}
  - {at: 10s, do: remove, on: desk-2, approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 1s}]}
duration: 88s
limits: {cut_off: 30s}
expect: [cut-off, limits]
