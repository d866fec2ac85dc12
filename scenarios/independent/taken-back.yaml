# Admins take their signatures back from three removals and a tag. A file, a sleeper and old disks then
# bring those signatures in again, and other admins sign, at desks that have lost power meanwhile.
# Six have signed against ward-3 and five against ward-4, and both must stay. An admin who
# withdrew signs against ward-5 again, and that one must go. Its entry goes ahead of the tag on its voters' word.
version: 1
name: taken-back
seed: 1640101
lease: 48h
sites:
  - {name: clinic, count: 7, devices: 3}
  - {name: ward, devices: 7}
traffic:
  - {kind: pairs, from: ward, every: 250ms}
  - {kind: probes, from: "clinic*", every: 200ms}
  - {kind: bulk, flows: 2, size: 500000}
steps:
  - {at: 1s, do: steal, on: ward-5, rate: 60}
  - {at: 2s, do: remove, on: ward-3, label: first, approvals: &four [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}]}
  - {at: 5s, do: remove, on: ward-4, label: second, approvals: *four}
  - {at: 8s, do: remove, on: ward-5, label: third, approvals: *four}
  - {at: 11s, do: change, args: [edit, --tag, spare], on: ward-6, label: tag, approvals: *four}
  - {at: 17s, do: command, on: clinic1-1, args: [export, taken-back.qmesh]}
  - {at: 17s, do: save-disk, on: all}
  - {at: 19s, do: suspend, on: [ward-1, clinic7-gateway], by: 3h, for: 23s}
  - {at: 21s, do: command, on: clinic1-1, admin: admin1, args: [reject, $first, $second, $third, $tag]}
  - {at: 23s, do: command, on: clinic2-1, admin: admin2, args: [reject, $first]}
  - {at: 28s, do: power-loss, on: ["clinic[23]-1", "clinic[23]-gateway"], for: 1s}
  - {at: 29s, do: old-disk, on: [ward-2, clinic6-gateway], for: 1s}
  - {at: 35s, do: command, on: clinic2-1, args: [import, taken-back.qmesh], refused: withdrawn}
  - {at: 35s, do: command, on: clinic3-1, args: [import, taken-back.qmesh], refused: withdrawn}
  - {at: 37s, do: approve, args: [$first], approvals: [{admin: admin5}, {admin: admin6}]}
  - {at: 39s, do: approve, args: [$second], approvals: [{admin: admin8}]}
  - {at: 40s, do: approve, args: [$tag], approvals: [{admin: admin9}]}
  - {at: 46s, do: old-disk, on: [ward-gateway, ward-6], for: 1s}
  - {at: 50s, do: command, on: ward-2, args: [import, taken-back.qmesh], refused: withdrawn}
  - {at: 52s, do: approve, args: [$third], approvals: [{admin: admin7}, {admin: admin1, after: 4s}]}
  - {at: 62s, do: command, on: clinic1-1, admin: admin3, args: [reject, $first, $second, $tag]}
  - {at: 63s, do: command, on: clinic1-1, admin: admin4, args: [reject, $first, $second, $tag]}
  - {at: 64s, do: command, on: clinic2-1, admin: admin2, args: [reject, $second, $tag]}
  - {at: 65s, do: command, on: clinic2-1, admin: admin5, args: [reject, $first, $second, $tag]}
  - {at: 68s, do: approve, args: [$third, --never-saved, $tag], approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin7}]}
random:
  - {from: 3s, until: 60s, every: 3s, faults: [{do: power-loss, on: "clinic[45]-gateway", for: 1s}, {do: kill, on: "clinic*-2", for: 1s}]}
duration: 90s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
