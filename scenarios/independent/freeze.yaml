# admin1 signs twice on two sides that only lying vouchers join, so the proof has
# to find its way past them. Honest vouchers lose power, a thief is removed during
# the freeze, and the log is thawed.
version: 1
name: freeze
seed: 730606
lease: 48h
sites:
  - {name: east, count: 3, devices: 5}
  - {name: west, count: 2, devices: 5}
  - {name: liar, count: 2, devices: 2}
devices:
  - {on: west2-4, joining: true}
traffic:
  - {kind: probes, every: 200ms}
  - {kind: requests, flows: 10}
steps:
  - {at: 1s, do: lie, on: "liar*-gateway", for: 46s}
  - {at: 1s, do: steal, on: east2-3, rate: 60}
  - {at: 1s, do: kill, on: "liar*-1", for: 24s}
  - {at: 2s, do: partition, on: "west*", from: ["east[12]"], for: 22s}
  - {at: 2s, do: partition, on: east3, from: "west*", for: 12s}
  - {at: 3s, do: double-sign, admin: admin1, on: [east1-1, west1-1]}
  - at: 6s
    do: approve
    approvals: [{admin: admin2, place: east1-1}, {admin: admin3, place: east1-1}, {admin: admin4, place: east1-1}, {admin: admin5, place: east1-1}]
  - at: 6s
    do: approve
    approvals: [{admin: admin6, place: west1-1}, {admin: admin7, place: west1-1}, {admin: admin8, place: west1-1}, {admin: admin9, place: west1-1}]
  - {at: 13s, do: power-loss, on: east3-gateway, for: 2s}
  - {at: 24100ms, do: power-loss, on: ["east*-gateway", "west*-gateway"], for: 2s}
  - at: 34s
    do: remove
    on: east2-3
    approvals: [{admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin6}, {admin: admin7}]
  - {at: 42s, do: power-loss, on: ["west*-gateway", "west*-2"], for: 1s}
  - {at: 46s, do: sample, label: frozen}
  - {at: 48s, do: command, on: east1-1, admin: admin2, args: [thaw, admin1]}
  - {at: 51s, do: approve, approvals: [{admin: admin3, place: east1-1}, {admin: admin4, place: east1-1}, {admin: admin6, place: east1-1}, {admin: admin7, place: east1-1}]}
  - {at: 52s, do: power-loss, on: east2-gateway, for: 1s}
  - at: 62s
    do: add
    on: west2-4
    approvals: [{admin: admin9}, {admin: admin8}, {admin: admin7}, {admin: admin6}, {admin: admin5}]
duration: 90s
expect: [one-chain, never-lost, freeze, members-only, cut-off, resume, tunnels]
