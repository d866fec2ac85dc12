# Admins race across a partition among 1,000 members, and admin1 completes a quorum
# on each side. After the heal all 1,000 freeze, tunnels stay up, a quorum can still
# cut a device off, and a thaw keeps both rivals.
version: 1
name: rivals
seed: 1
lease: 48h
sites:
  - {name: east, count: 10, devices: 72, spread: 0.3}
  - {name: west, count: 4, devices: 70}
traffic:
  - {kind: probes, every: 1s}
  - {kind: requests, flows: 50, every: 2s, busy: 1}
steps:
  - {at: 2s, do: partition, on: "west*", for: 8s}
  - {at: 3s, do: double-sign, admin: admin1, on: [east1-1, west1-1]}
  - at: 4s
    do: approve
    approvals: [{admin: admin2, place: east1-1}, {admin: admin3, place: east1-1}, {admin: admin4, place: east1-1}, {admin: admin5, place: east1-1}]
  - at: 4s
    do: approve
    approvals: [{admin: admin6, place: west1-1}, {admin: admin7, place: west1-1}, {admin: admin8, place: west1-1}, {admin: admin9, place: west1-1}]
  - {at: 26s, do: restart, on: [east2-gateway, west2-3]}
  - at: 32s
    do: remove
    on: west3-4
    stolen: true
    approvals: [{admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin6}, {admin: admin7}]
  - {at: 36s, do: command, on: east2-1, admin: admin2, args: [thaw]}
  - {at: 37s, do: approve, approvals: [{admin: admin3}, {admin: admin4, after: 500ms}, {admin: admin6, after: 1s}, {admin: admin7, after: 1500ms}]}
duration: 50s
expect: [one-chain, never-lost, freeze, members-only, cut-off, resume, tunnels]
