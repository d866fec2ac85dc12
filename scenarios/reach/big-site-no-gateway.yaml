# Target: 2 s at a large, busy site whose gateway is down, on a short lease. Twenty more of its devices then die.
version: 1
name: big-site-no-gateway
seed: 1
lease: 2m
sites:
  - {name: desk, devices: 22, networks: [net], uplink: &open {delay: 25ms, loss: 0.01}}
  - {name: town, count: 6, devices: 2, networks: [net], uplink: *open}
  - {name: big, devices: 110, networks: [net], uplink: {delay: 25ms, loss: 0.01, nat: easy}}
traffic:
  - {kind: probes, from: big, to: big, every: 250ms}
steps:
  - {at: 8s, do: remove, on: [desk, "!desk-gateway", "!desk-1"], each: 1s, stolen: true, rate: 200, approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 1s}]}
  - {at: 8.9s, do: kill, on: big-gateway}
  - {at: 18.9s, do: kill, on: [big, "!vouchers"], pick: 20}
duration: 40s
limits: {cut_off: 15s, busy_cut_off: 2s}
expect: [cut-off, members-only, limits]
