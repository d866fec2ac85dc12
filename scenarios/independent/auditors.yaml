# One admin queues 150 changes, thieves' removals among them, and four others then sign the whole queue at
# once while desks and gateways lose power. Meanwhile gateways export and verify 5,000 entries of history.
version: 1
name: auditors
seed: 1150444
lease: 48h
history: {entries: 5000, authority: 12}
sites:
  - {name: clinic, count: 7, devices: 5}
  - {name: stock, devices: 120, no_gateway: true}
  - {name: scrap, devices: 26, no_gateway: true}
devices:
  - {on: [stock, scrap], off: true}
traffic:
  - {kind: probes, from: "clinic*", every: 200ms}
  - {kind: requests, from: "clinic*", to: "clinic*", flows: 10}
steps:
  - {at: 1s, do: steal, on: "clinic*-3", rate: 60}
  - {at: 3s, do: change, args: [edit, --tag, spare], on: stock, each: 250ms, approvals: &one [{admin: admin1}]}
  - {at: 35s, do: remove, on: [scrap, "clinic[1-4]-3"], each: 250ms, approvals: *one}
  - {at: 46s, do: power-loss, on: [clinic1-1, clinic1-gateway], for: 1s}
  - {at: 48s, do: command, on: clinic4-gateway, args: [export, --history, auditors-before.qmesh]}
  - {at: 54s, do: approve, approvals: [{admin: admin2}, {admin: admin3}, {admin: admin4}]}
  - {at: 60s, do: power-loss, on: "clinic[23]-1", for: 1s}
  - {at: 66s, do: approve, approvals: [{admin: admin5}]}
  - {at: 66s, do: command, on: "clinic[45]-gateway", args: [log, verify, --json], each: 300ms}
  - {at: 66s, do: command, on: "clinic[45]-gateway", args: [log, --csv], each: 500ms}
  - {at: 66500ms, do: power-loss, on: "clinic[67]-gateway", for: 1s}
  - {at: 66500ms, do: command, on: clinic4-gateway, args: [export, --history, auditors-during.qmesh]}
  - {at: 74s, do: remove, on: "clinic[567]-3", each: 1s}
  - {at: 74s, do: command, on: vouchers, args: [log, verify, --json], each: 400ms}
  - {at: 75s, do: command, on: clinic6-gateway, args: [export, --history, auditors-after.qmesh]}
  - {at: 85s, do: command, on: clinic5-2, args: [log, verify, --json, auditors-before.qmesh]}
  - {at: 86s, do: command, on: clinic5-2, args: [log, verify, --json, auditors-during.qmesh]}
  - {at: 87s, do: command, on: clinic5-2, args: [log, verify, --json, auditors-after.qmesh]}
  - {at: 95s, do: command, on: vouchers, args: [log, verify, --json]}
  - {at: 100s, do: command, on: vouchers, args: [log, --csv]}
random:
  - {from: 3s, until: 80s, every: 2s, faults: [{do: power-loss, on: "clinic*-[45]", for: 1s}]}
duration: 115s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
