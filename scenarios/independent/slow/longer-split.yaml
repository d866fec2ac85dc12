# As a-long-split, but for long enough that every retry has backed off to its
# limit, and with few vouchers to do the retrying.
version: 1
name: longer-split
seed: 731515
lease: 48h
sites:
  - {name: town, count: 7, devices: 1}
  - {name: desk, devices: 1, no_gateway: true}
  - {name: north, count: 2, devices: 1}
  - {name: ward, devices: 3}
traffic:
  - {kind: probes, from: ward, every: 1s}
steps:
  - {at: 1s, do: steal, on: ward-2, rate: 4}
  - {at: 3s, do: partition, on: ["north*", ward], for: 660s}
  - at: 10s
    do: remove
    on: ward-2
    approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1}]
duration: 730s
expect: [one-chain, never-lost, members-only, cut-off]
