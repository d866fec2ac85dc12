# A clinic is cut off with a long lease, which is then shortened. Its thief is removed.
# Admins ask for receipts past a dead gateway, a withholding one and full disks. Signers
# lose power. The silent clinic must have lapsed by the time that the receipts name.
version: 1
name: receipts
seed: 950777
lease: 45s
sites:
  - {name: clinic, count: 9, devices: 4}
  - {name: silent, devices: 5}
traffic:
  - {kind: pairs, every: 400ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: [silent-4, clinic4-3], rate: 60}
  - {at: 6s, do: partition, on: silent, for: 72s}
  - {at: 7s, do: change, args: [set, lease, 15s]}
  - {at: 12s, do: withhold, on: clinic5-gateway, for: 34s}
  - {at: 12s, do: kill, on: clinic6-gateway, for: 34s}
  - {at: 12s, do: fill-disk, on: "clinic4-[12]", for: 30s}
  - {at: 12s, do: stop, on: clinic7-2, for: 22s}
  - {at: 14s, do: remove, on: [silent-4, clinic4-3]}
  - {at: 16s, do: command, on: clinic1-1, args: [receipts, clinic4-3, --json]}
  - {at: 22s, do: power-loss, on: [clinic8, "clinic9-[12]"], for: 1s}
  - {at: 30s, do: command, on: clinic2-1, args: [receipts, silent-4, --json, --wait, 8s]}
  - {at: 34s, do: command, on: clinic5-1, args: [receipts, silent-4, --json, --wait, 8s]}
  - {at: 60s, do: command, on: clinic3-1, args: [receipts, clinic4-3, --json, --wait, 8s]}
  - {at: 100s, do: command, on: silent-1, args: [receipts, silent-4, --json, --wait, 8s]}
duration: 112s
expect: [one-chain, never-lost, members-only, cut-off, lapse, resume, tunnels]
