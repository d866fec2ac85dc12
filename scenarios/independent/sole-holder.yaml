# An add and a removal are saved on one isolated laptop, which then loses power.
# Meanwhile other admins move the log on without it. Both changes must land.
version: 1
name: sole-holder
seed: 730505
history: {entries: 40}
sites:
  - {name: clinic, count: 7, devices: 5}
devices:
  - {on: "clinic[456]-4", joining: true}
traffic:
  - {kind: probes, every: 200ms}
  - {kind: requests, flows: 10}
steps:
  - {at: 1s, do: steal, on: [clinic7-3, clinic5-3], rate: 60}
  - {at: 2s, do: partition, on: clinic7-1, for: 22s}
  - at: 3s
    do: add
    on: clinic4-4
    approvals: &alone [{admin: admin1, place: clinic7-1}, {admin: admin2, place: clinic7-1}, {admin: admin3, place: clinic7-1}, {admin: admin4, place: clinic7-1}, {admin: admin5, place: clinic7-1}]
  - {at: 9s, do: remove, on: clinic7-3, approvals: *alone}
  - {at: 18s, do: power-loss, on: clinic7-1, for: 27s}
  - at: 19s
    do: add
    on: clinic5-4
    approvals: &others [{admin: admin9}, {admin: admin8}, {admin: admin7}, {admin: admin6}]
  - {at: 25s, do: remove, on: clinic5-3, approvals: [{admin: admin9}, {admin: admin8}, {admin: admin7}, {admin: admin6}, {admin: admin5}]}
  - {at: 32s, do: approve, approvals: &sweep [{admin: admin5}, {admin: admin6, after: 1s}, {admin: admin7, after: 2s}, {admin: admin8, after: 3s}, {admin: admin9, after: 4s}]}
  - {at: 46s, do: power-loss, on: clinic7-gateway, for: 2s}
  - {at: 47s, do: restart, on: clinic7-1}
  - {at: 58s, do: add, on: clinic6-4}
  - {at: 66s, do: approve, approvals: *sweep}
random:
  - {from: 20s, until: 60s, every: 3s, faults: [{do: kill, on: "clinic[1-6]-gateway", for: 1s}]}
duration: 95s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels]
