# 200 of 1,000 daemons restart together, and a removal is signed at that moment.
version: 1
name: restarts
seed: 1
lease: 48h
sites:
  - {name: clinic, count: 14, devices: 70, spread: 0.3}
  - {name: office, devices: 20}
traffic:
  - {kind: probes, every: 1s}
steps:
  - {at: 8s, do: sample, label: restarts}
  - at: 9s
    do: remove
    on: clinic7-9
    stolen: true
    approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 1300ms}]
  - {at: 10s, do: restart, on: [laptops, vouchers, "!clinic7-9"], pick: 200}
duration: 45s
expect: [one-chain, never-lost, members-only, cut-off, resume, tunnels]
