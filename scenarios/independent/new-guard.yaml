# All but one of nine admins are replaced, and two vouchers with them, under crashes.
# One clinic is cut off throughout, and other devices sleep or get old disks. Admins
# that none of those has heard of then remove the thieves beside them. A second
# cut-off clinic gets that news in a file.
version: 1
name: new-guard
seed: 950333
lease: 48h
history: {entries: 80}
sites:
  - {name: clinic, count: 8, devices: 5}
  - {name: remote, count: 2, devices: 5}
traffic:
  - {kind: probes, every: 200ms}
  - {kind: requests, flows: 10}
steps:
  - {at: 1s, do: steal, on: ["clinic[4567]-3", "remote*-3"], rate: 60}
  - {at: 2s, do: save-disk, on: all}
  - {at: 3s, do: partition, on: remote1, for: 57s}
  - {at: 3s, do: partition, on: remote2, for: 92s}
  - {at: 3s, do: suspend, on: "clinic[45]-2", by: 9h, for: 55s}
  - {at: 4s, do: change, args: [admin, remove, admin1, admin2, admin3, admin4], approvals: &rest [{admin: admin5}, {admin: admin6}, {admin: admin7}, {admin: admin8}, {admin: admin9}]}
  - {at: 12s, do: change, args: [admin, add, admin10, admin11, admin12, admin13], approvals: *rest}
  - {at: 20s, do: change, args: [voucher, add, clinic7-1, clinic8-1, --replace, clinic8-gateway]}
  - {at: 28s, do: change, args: [admin, remove, admin5, admin6, admin7, admin8]}
  - {at: 36s, do: change, args: [admin, add, admin14, admin15, admin16, admin17], approvals: [{admin: admin9}, {admin: admin10}, {admin: admin11}, {admin: admin12}, {admin: admin13}]}
  - at: 46s
    do: remove
    on: ["clinic[456]-3", "remote*-3"]
    approvals: &new [{admin: admin17}, {admin: admin16}, {admin: admin15}, {admin: admin14}, {admin: admin13}]
  - {at: 54s, do: command, on: clinic1-1, args: [export, new-guard.qmesh]}
  - {at: 57s, do: command, on: remote2-1, args: [import, new-guard.qmesh]}
  - {at: 56s, do: old-disk, on: [clinic6-2, clinic5-gateway], for: 1s}
  - {at: 59s, do: empty-disk, on: clinic6-4, for: 1s}
  - {at: 62s, do: remove, on: clinic7-3, approvals: [{admin: admin9}, {admin: admin10}, {admin: admin11}, {admin: admin12}, {admin: admin13, after: 8s}]}
random:
  - {from: 3s, until: 50s, every: 2s, faults: [{do: power-loss, on: "clinic[1-4]-gateway", for: 1s}, {do: kill, on: "clinic*-4", for: 1s}]}
duration: 130s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
