# Every promise holds while the organisation itself changes. An admin is replaced,
# vouchers are promoted, retired and stolen, rules close and open a network, and the
# lease is shortened, under traffic and crashes. Then the new admins remove a phone
# in a cut-off site, whose retired gateway lapses like any laptop.
version: 1
name: handover
seed: 1
lease: 30s
sites:
  - {name: clinic, count: 6, devices: 5}
  - {name: remote, devices: 5}
devices:
  - {on: clinic4-gateway, networks: [clinic1, clinic2]}
traffic:
  - {kind: pairs, from: [remote, clinic5], every: 100ms}
  - {kind: probes, from: "clinic*"}
  - {kind: probes, from: clinic6-1, to: clinic5-1, across: true}
  - {kind: requests, from: ["clinic5-*", "!clinic5-1"], to: clinic5-1}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: change, args: [set, lease, 12s]}
  - {at: 3s, do: change, args: [admin, add, admin10, --replace, admin1]}
  - {at: 5s, do: change, args: [voucher, add, remote-1, clinic6-2, --replace, remote-gateway]}
  - {at: 7s, do: change, args: [edit, --tag, archive], on: clinic5-1}
  - {at: 9s, do: change, args: [rules, add, clinic5, "device:clinic5-2 -> tag:archive any", "network:clinic6 -> tag:archive udp/7"]}
  - {at: 12s, do: remove, on: clinic4-gateway, stolen: true}
  - {at: 14s, do: change, args: [set, quorum, "5"]}
  - {at: 17s, do: change, args: [rules, clear, clinic5]}
  - {at: 33s, do: partition, on: remote, for: 18s}
  - {at: 34s, do: steal, on: remote-4}
  - {at: 36s, do: remove, on: remote-4, approvals: [{admin: admin10}, {admin: admin6}, {admin: admin7}, {admin: admin8}, {admin: admin9}]}
random:
  - from: 2s
    until: 18s
    every: 2s
    faults:
      - {do: kill, on: ["clinic[1-4]-[2-4]", "clinic[1-3]-gateway"], for: 1s}
      - {do: pause, on: ["clinic[1-4]-[2-4]", "clinic[1-3]-gateway"], for: 1s}
duration: 76s
expect: [one-chain, never-lost, quorum, members-only, cut-off, lapse, resume, tunnels, integrity]
