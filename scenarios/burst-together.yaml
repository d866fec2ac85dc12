# 100 stolen devices among 1,000 are removed in one change, with one command for each admin.
version: 1
name: burst-together
seed: 1
lease: 48h
sites:
  - {name: clinic, count: 14, devices: 70, spread: 0.3}
  - {name: office, devices: 20}
traffic:
  - {kind: probes, every: 1s}
steps:
  - {at: 6s, do: sample, label: burst}
  - at: 9s
    do: remove
    on: laptops
    pick: 100
    stolen: true
    rate: 70
    approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 5s}]
duration: 25s
expect: [one-chain, never-lost, quorum, members-only, cut-off, tunnels]
