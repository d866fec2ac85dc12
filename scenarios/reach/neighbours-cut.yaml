# Target: 2 s for a busy site behind a hard NAT, when most of the sites that it could link to have just been cut off.
version: 1
name: neighbours-cut
seed: 1
lease: 48h
sites:
  - {name: desk, devices: 5, networks: [net], uplink: &open {delay: 25ms, loss: 0.01}}
  - {name: town, count: 1, devices: 2, networks: [net], uplink: *open}
  - {name: lost, count: 8, devices: 2, networks: [net], uplink: *open}
  - {name: mobile, count: 16, devices: 4, networks: [net], uplink: {delay: 25ms, loss: 0.01, nat: hard}}
traffic:
  - {kind: probes, from: "mobile*", to: "mobile*", every: 200ms}
steps:
  - {at: 10s, do: remove, on: [desk-2, desk-3, desk-4], each: 3s, stolen: true, rate: 200, approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 1s}]}
  - {at: 10.9s, do: partition, on: "lost*"}
duration: 34s
limits: {cut_off: 15s, busy_cut_off: 2s}
expect: [cut-off, members-only, limits]
