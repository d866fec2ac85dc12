# Five of seven gateways are destroyed, with an add and a removal that they never
# sealed. Everyone lapses. Seven admins reseat, while desks and the new vouchers
# lose power between the rounds. Then sleepers return, and so do the five, which
# are a quorum of the old set.
version: 1
name: reseat
seed: 950111
lease: 20s
history: {entries: 50, authority: 2}
sites:
  - {name: clinic, count: 7, devices: 6}
devices:
  - {on: "clinic[45]-5", joining: true}
traffic:
  - {kind: pairs, every: 500ms}
  - {kind: requests, flows: 10}
steps:
  - {at: 1s, do: steal, on: "clinic[1467]-3", rate: 60}
  - {at: 4s, do: suspend, on: "clinic[16]-4", by: 3h, for: 82s}
  - {at: 4s, do: power-loss, on: clinic7-4, for: 84s}
  - {at: 5s, do: power-loss, on: "clinic[3-7]-gateway", for: 87s}
  - {at: 9s, do: remove, on: clinic1-3}
  - {at: 14s, do: add, on: clinic4-5}
  - at: 19s
    do: change
    args: [reseat, clinic1-gateway, clinic2-gateway, clinic3-2, clinic4-2, clinic5-2, clinic6-2, clinic7-2]
    approvals:
      - {admin: admin9}
      - {admin: admin8}
      - {admin: admin7}
      - {admin: admin6}
      - {admin: admin5, after: 22s}
      - {admin: admin4}
      - {admin: admin3}
      - {admin: admin9, after: 42s}
      - {admin: admin8}
      - {admin: admin7}
      - {admin: admin6}
  - {at: 37s, do: power-loss, on: ["clinic[123]-1", "clinic[12]-gateway"], for: 1s}
  - {at: 57s, do: power-loss, on: ["clinic[123]-1", "clinic[34]-2"], for: 1s}
  - {at: 70s, do: power-loss, on: ["clinic[567]-2"], for: 1s}
  - {at: 81s, do: remove, on: "clinic[467]-3"}
  - {at: 96s, do: add, on: clinic5-5}
duration: 128s
expect: [one-chain, never-lost, quorum, members-only, cut-off, lapse, resume, tunnels, integrity]
