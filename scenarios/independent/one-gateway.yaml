# The smallest organisation: its only voucher misses a removal, then gets an old
# disk, then an empty one, while admins go on signing at a laptop.
version: 1
name: one-gateway
seed: 731818
lease: 48h
history: {entries: 30}
sites:
  - {name: clinic, devices: 9}
devices:
  - {on: "clinic-[678]", joining: true}
traffic:
  - {kind: pairs, every: 400ms}
steps:
  - {at: 1s, do: steal, on: "clinic-[45]", rate: 700}
  - {at: 3s, do: save-disk, on: [clinic-gateway, clinic-2]}
  - {at: 5s, do: power-loss, on: clinic-gateway, for: 7s}
  - {at: 7s, do: remove, on: clinic-4}
  - {at: 16s, do: add, on: clinic-6}
  - {at: 19s, do: remove, on: clinic-5}
  - {at: 23s, do: old-disk, on: [clinic-gateway, clinic-2], for: 4s}
  - {at: 25s, do: add, on: clinic-7}
  - {at: 31s, do: approve} # which answers the restored voucher
  - {at: 38s, do: empty-disk, on: clinic-gateway, for: 4s}
  - {at: 40s, do: add, on: clinic-8}
  - {at: 46s, do: approve}
duration: 76s
expect: [one-chain, never-lost, members-only, cut-off, resume, tunnels]
