# Every device loses power at once, three times, just after changes were signed.
# The second time, all but one gateway come back at new addresses.
version: 1
name: blackout
seed: 730808
lease: 48h
history: {entries: 300, authority: 4}
sites:
  - {name: clinic, count: 5, devices: 5}
devices:
  - {on: "clinic[45]-4", joining: true}
  - {on: "*-2", no_battery: true}
traffic:
  - {kind: pairs, every: 400ms}
  - {kind: bulk, flows: 3, size: 500000}
steps:
  - {at: 1s, do: steal, on: "clinic[124]-3", rate: 60}
  - {at: 5s, do: remove, on: clinic1-3, approvals: &one [{admin: admin1, place: clinic1-1}, {admin: admin2, place: clinic1-1}, {admin: admin3, place: clinic1-1}, {admin: admin4, place: clinic1-1}, {admin: admin5, place: clinic1-1, after: 4s}]}
  - {at: 9400ms, do: power-loss, on: [all, "!clinic1-1"], for: 2s}
  - {at: 11s, do: power-loss, on: clinic1-1, for: 2s}
  - {at: 19s, do: add, on: clinic4-4, approvals: *one}
  - {at: 23300ms, do: power-loss, on: [all, "!clinic1-1"], for: 4s}
  - {at: 25s, do: move, on: "clinic[2345]-gateway"}
  - {at: 26s, do: power-loss, on: clinic1-1, for: 2s}
  - {at: 34s, do: remove, on: [clinic2-3, clinic4-3], approvals: *one}
  - {at: 38200ms, do: power-loss, on: [all, "!clinic1-1"], for: 3s}
  - {at: 40s, do: power-loss, on: clinic1-1, for: 8s}
  - {at: 53s, do: add, on: clinic5-4}
duration: 85s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
