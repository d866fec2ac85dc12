# One signature suspends phones, which ignore it and keep sending, while the devices beside them sleep,
# lose power and get old disks. One is withdrawn, one is released by a quorum, and one is removed. Then one
# admin signs against a gateway, a laptop and four phones, and may stop only three of the phones.
version: 1
name: suspects
seed: 1640404
lease: 48h
sites:
  - {name: town, count: 6, devices: 2}
  - {name: ward, devices: 13}
traffic:
  - {kind: pairs, from: ward, every: 250ms}
  - {kind: bulk, from: "town*", flows: 2, size: 500000}
steps:
  - {at: 1s, do: change, args: [edit, --tag, phone], on: ["ward-[6-9]", "ward-1?", ward-gateway]}
  - {at: 5s, do: change, args: [set, quarantine, "1", --tag, phone]}
  - {at: 6s, do: steal, on: "ward-[678]", rate: 100}
  - {at: 10s, do: save-disk, on: ward}
  - {at: 11s, do: suspend, on: ward-1, by: 2h, for: 11s}
  - {at: 11s, do: stop, on: ward-2, for: 13s}
  - {at: 13s, do: remove, on: ward-8, label: stolen, approvals: [{admin: admin8}]}
  - {at: 15s, do: remove, on: ward-6, label: found, approvals: [{admin: admin6}]}
  - {at: 17s, do: remove, on: ward-7, label: disputed, approvals: [{admin: admin7}]}
  - {at: 24s, do: power-loss, on: [ward-3, ward-gateway], for: 1s}
  - {at: 28s, do: old-disk, on: ward-4, for: 1s}
  - {at: 35s, do: suspend, on: ward-1, by: 2h, for: 14s}
  - {at: 36s, do: approve, args: [$stolen], approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}]}
  - {at: 40s, do: command, on: town3-1, admin: admin6, args: [reject, $found]}
  - {at: 41s, do: command, on: town1-1, admin: admin1, args: [reject, $disputed]}
  - {at: 42s, do: command, on: town2-1, admin: admin2, args: [reject, $disputed]}
  - {at: 43s, do: command, on: town3-1, admin: admin3, args: [reject, $disputed]}
  - {at: 44s, do: command, on: town1-1, admin: admin4, args: [reject, $disputed]}
  - {at: 50s, do: command, on: town2-1, admin: admin5, args: [reject, $disputed]}
  - {at: 60s, do: remove, on: [ward-gateway, ward-5, ward-9, "ward-1?"], label: spite, approvals: [{admin: admin9}]}
  - {at: 66s, do: power-loss, on: ward-3, for: 1s}
  - {at: 76s, do: command, on: town3-1, admin: admin9, args: [reject, $spite]}
random:
  - {from: 3s, until: 75s, every: 3s, faults: [{do: power-loss, on: "town[4-6]-gateway", for: 1s}]}
duration: 100s
expect: [one-chain, never-lost, quorum, members-only, cut-off, quarantine, resume, tunnels, integrity]
