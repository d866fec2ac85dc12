# Promises: changes lacking a quorum wait, no packet is accepted from a key that
# is not in the log, and connected devices drop a removed one within 30 seconds.
version: 1
name: stolen-phone
seed: 1
sites:
  - {name: clinic, count: 4, devices: 6, spread: 0.4}
devices:
  - {on: clinic2-2, networks: [clinic1, clinic3, clinic4]}
  - {on: [clinic3-2, clinic3-3], joining: true}
traffic:
  - {kind: probes}
  - {kind: probes, flows: 6, across: true}
  - {kind: requests, flows: 8, busy: 1}
  - {kind: bulk, flows: 2, size: 1000000}
steps:
  # Four admins sign at once. The fifth signs four seconds later.
  - at: 4s
    do: remove
    on: clinic2-2
    stolen: true
    approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 4s}]
  - {at: 10s, do: add, on: clinic3-2}
  # This one never gets its fifth signature.
  - {at: 12s, do: add, on: clinic3-3, approvals: [{admin: admin6}, {admin: admin7}, {admin: admin8}, {admin: admin9}]}
  - {at: 14s, do: bad-input, on: [clinic1-gateway, clinic4-1]}
duration: 20s
expect: [one-chain, never-lost, quorum, refusals, members-only, cut-off, tunnels, integrity]
