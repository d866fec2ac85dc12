# Equivocation freezes the log and never forks it. admin1 completes a quorum on
# each side of a partition. After the heal every device freezes and blames admin1
# alone, tunnels stay up, and a quorum can still cut a stolen device off. A thaw ends it.
version: 1
name: double-sign
seed: 1
sites:
  - {name: east, count: 5, devices: 8, spread: 0.5}
  - {name: west, count: 3, devices: 8}
traffic:
  - {kind: probes}
  - {kind: requests, flows: 10}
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
