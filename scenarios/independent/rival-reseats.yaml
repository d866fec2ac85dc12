# Three of four gateways are destroyed. On two sides of a partition, four admins
# and five agree to different reseats, and the five also remove a thief. After the
# heal they approve whatever waits, at desks that lose power. The log must go on.
version: 1
name: rival-reseats
seed: 950222
lease: 48h
sites:
  - {name: clinic, count: 4, devices: 7}
devices:
  - {on: clinic4-6, joining: true}
traffic:
  - {kind: probes, every: 200ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: "clinic[13]-5", rate: 60}
  - {at: 3s, do: power-loss, on: "clinic[234]-gateway", for: 112s}
  - {at: 4s, do: partition, on: "clinic[12]", for: 25s}
  - at: 8s
    do: change
    args: [reseat, clinic1-gateway, clinic1-2, clinic2-2, clinic2-3]
    approvals: [{admin: admin1, place: clinic1-1}, {admin: admin2, place: clinic1-1}, {admin: admin3, place: clinic1-1}, {admin: admin4, place: clinic1-1}]
  - at: 8s
    do: change
    args: [reseat, clinic3-2, clinic3-3, clinic3-4, clinic4-2]
    approvals: &five [{admin: admin5, place: clinic3-1}, {admin: admin6, place: clinic3-1}, {admin: admin7, place: clinic3-1}, {admin: admin8, place: clinic3-1}, {admin: admin9, place: clinic3-1}]
  - {at: 25s, do: remove, on: clinic1-5, approvals: *five}
  - {at: 28s, do: power-loss, on: "clinic[13]-1", for: 1s}
  - at: 42s
    do: approve
    approvals: &all [{admin: admin1}, {admin: admin5}, {admin: admin2}, {admin: admin6}, {admin: admin3}, {admin: admin7}, {admin: admin4}, {admin: admin8}, {admin: admin9}]
  - {at: 76s, do: power-loss, on: "clinic[123]-1", for: 1s}
  - {at: 79s, do: approve, approvals: *all}
  - {at: 100s, do: approve, approvals: *all}
  - {at: 112s, do: remove, on: clinic3-5}
  - {at: 118s, do: add, on: clinic4-6}
duration: 145s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels]
