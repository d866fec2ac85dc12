# Signatures are taken back under traffic and crashes. One admin suspends a phone that turns up again.
# Four sign against a laptop and withdraw, so a fifth removes nothing. A quorum releases a second phone.
# An admin is replaced, and then a phone that really is stolen is suspended and removed by five.
version: 1
name: false-alarms
seed: 1
sites:
  - {name: clinic, count: 8, devices: 6, networks: [flat]}
traffic:
  - {kind: probes, every: 100ms}
  - {kind: requests, flows: 10}
steps:
  - {at: 1s, do: change, args: [edit, --tag, phone], on: "clinic[567]-5"}
  - {at: 4s, do: change, args: [set, quarantine, "1", --tag, phone]}
  - {at: 8s, do: remove, on: clinic5-5, label: found, approvals: [{admin: admin6}]}
  - {at: 9s, do: remove, on: clinic8-4, label: laptop, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}]}
  - {at: 12s, do: remove, on: clinic6-5, label: disputed, approvals: [{admin: admin9}]}
  - {at: 20s, do: command, on: clinic8-1, admin: admin6, args: [reject, $found]}
  - {at: 21s, do: command, on: clinic8-1, admin: admin1, args: [reject, $laptop, $disputed]}
  - {at: 21s, do: command, on: clinic7-1, admin: admin2, args: [reject, $laptop, $disputed]}
  - {at: 21s, do: command, on: clinic6-1, admin: admin3, args: [reject, $laptop, $disputed]}
  - {at: 21s, do: command, on: clinic5-1, admin: admin4, args: [reject, $laptop, $disputed]}
  - {at: 24s, do: command, on: clinic5-1, admin: admin5, args: [reject, $disputed]}
  - {at: 27s, do: command, on: clinic8-1, admin: admin7, args: [remove, clinic8-4]}
  - {at: 29s, do: command, on: clinic8-1, admin: admin7, args: [reject, $laptop]}
  - {at: 30s, do: command, on: clinic8-1, admin: admin9, args: [reject, $disputed]}
  - {at: 32s, do: change, args: [admin, add, admin10, --replace, admin9]}
  - {at: 36s, do: steal, on: clinic7-5}
  - {at: 38s, do: remove, on: clinic7-5, approvals: [{admin: admin8}, {admin: admin1, after: 10s}, {admin: admin2, after: 11s}, {admin: admin3, after: 12s}, {admin: admin4, after: 13s}]}
random:
  - from: 2s
    until: 50s
    every: 2s
    faults:
      - {do: kill, on: ["clinic[1-4]-[2-5]", "clinic[1-2]-gateway"], for: 1s}
      - {do: pause, on: ["clinic[1-4]-[2-5]", "clinic[1-2]-gateway"], for: 1s}
duration: 75s
expect: [one-chain, never-lost, quorum, members-only, cut-off, quarantine, resume, tunnels, integrity]
