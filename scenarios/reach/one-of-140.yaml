# Target: 20 s after a partition heals towards one reachable voucher of 140, by TCP alone.
# Eight sites are cut off for 40 s, and each then regains a different gateway.
version: 1
name: one-of-140
seed: 1
lease: 48h
sites:
  - {name: desk, devices: 3, uplink: &open {delay: 25ms, loss: 0.01}}
  - {name: town, count: 131, devices: 1, uplink: *open}
  - {name: wall, count: 8, devices: 3, uplink: {delay: 25ms, loss: 0.01, tcp_only: true, nat: hard}}
steps:
  - {at: 10s, do: partition, on: wall1, from: [all, "!wall1", "!town16"]}
  - {at: 10s, do: partition, on: wall2, from: [all, "!wall2", "!town32"]}
  - {at: 10s, do: partition, on: wall3, from: [all, "!wall3", "!town48"]}
  - {at: 10s, do: partition, on: wall4, from: [all, "!wall4", "!town64"]}
  - {at: 10s, do: partition, on: wall5, from: [all, "!wall5", "!town80"]}
  - {at: 10s, do: partition, on: wall6, from: [all, "!wall6", "!town96"]}
  - {at: 10s, do: partition, on: wall7, from: [all, "!wall7", "!town112"]}
  - {at: 10s, do: partition, on: wall8, from: [all, "!wall8", "!town128"]}
  - {at: 10s, do: partition, on: "wall*", for: 40s}
  - {at: 12s, do: remove, on: desk-2, approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 1s}]}
duration: 85s
limits: {cut_off: 20s}
expect: [cut-off, limits]
