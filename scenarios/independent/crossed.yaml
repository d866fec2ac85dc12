# Changes that conflict wait together, twice in each order: a tag is taken away and given, and a rule is
# withdrawn while one that overlaps it is added. Two pairs queue, and two cross between desks that are
# out of touch. Members that ignore all this keep sending.
version: 1
name: crossed
seed: 1640505
lease: 48h
sites:
  - {name: town, count: 6, devices: 2}
  - {name: ward, devices: 10}
traffic:
  - {kind: pairs, from: [ward, "!ward-gateway"], every: 250ms}
  - {kind: probes, from: "ward-[67]", to: ward-1, every: 250ms}
  - {kind: probes, from: ward-7, to: ward-2, every: 250ms}
  - {kind: bulk, from: "town*", flows: 2, size: 500000}
steps:
  - {at: 1s, do: change, args: [edit, --tag, nurse], on: "ward-[45]"}
  - {at: 4s, do: change, args: [rules, add, ward, "tag:nurse -> device:ward-1 udp/7", "device:ward-8 -> device:ward-2 udp/7", "device:ward-9 -> device:ward-3 udp/7"]}
  - {at: 5s, do: steal, on: "ward-[4589]", rate: 60}
  - {at: 8s, do: save-disk, on: ward}
  - {at: 10s, do: change, args: [edit, --untag, nurse], on: ward-4, approvals: [{admin: admin1}]}
  - {at: 12s, do: change, args: [edit, --tag, nurse], on: "ward-[46]", approvals: [{admin: admin2}]}
  - {at: 14s, do: change, args: [rules, add, ward, "device:ward-8 -> device:ward-2 any", "device:ward-7 -> device:ward-2 udp/7"], approvals: [{admin: admin3}]}
  - {at: 16s, do: change, args: [rules, remove, ward, "device:ward-8 -> device:ward-2 udp/7"], approvals: [{admin: admin4}]}
  - {at: 19s, do: approve, approvals: &all [{admin: admin1}, {admin: admin2, after: 1s}, {admin: admin3, after: 2s}, {admin: admin4, after: 3s}, {admin: admin5, after: 4s}]}
  - {at: 28s, do: partition, on: town3-1, for: 12s}
  - {at: 29s, do: change, args: [edit, --untag, nurse], on: ward-5, approvals: [{admin: admin3}]}
  - {at: 29s, do: change, args: [edit, --tag, nurse], on: "ward-[57]", approvals: [{admin: admin1}]}
  - {at: 31s, do: change, args: [rules, add, ward, "device:ward-9 -> device:ward-3 udp/5-9"], approvals: [{admin: admin6}]}
  - {at: 31s, do: change, args: [rules, remove, ward, "device:ward-9 -> device:ward-3 udp/7"], approvals: [{admin: admin2}]}
  - {at: 34s, do: approve, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin4}, {admin: admin5}, {admin: admin7}]}
  - {at: 52s, do: approve, approvals: *all}
  - {at: 60s, do: approve, approvals: *all}
  - {at: 68s, do: old-disk, on: "ward-[13]", for: 1s}
random:
  - {from: 3s, until: 65s, every: 3s, faults: [{do: power-loss, on: ["town[4-6]-gateway", ward-2], for: 1s}]}
duration: 95s
expect: [one-chain, never-lost, quorum, members-only, resume, tunnels, integrity]
