# Eight clinics are cut off together, and a firewall lets one laptop through. Removals must cross
# both ways while gateways on both sides lose power. Then that laptop dies, and when the split
# is over a minute old, one at another clinic is let through instead, behind a hard NAT.
version: 1
name: side-door
seed: 1150111
lease: 48h
sites:
  - {name: town, count: 9, devices: 3, uplink: {delay: 10ms}}
  - {name: hub, count: 4, devices: 3, uplink: {delay: 15ms}}
  - {name: ward, count: 2, devices: 13, uplink: {delay: 30ms, loss: 0.02, burst: 150ms, nat: easy}}
  - {name: hill, count: 2, devices: 13, uplink: {delay: 120ms, jitter: 30ms, loss: 0.02, nat: hard, nat_timeout: 30s}}
traffic:
  - {kind: probes, every: 250ms}
  - {kind: requests, flows: 10}
steps:
  - {at: 1s, do: steal, on: ["ward*-[234]", "hill*-[234]", "town[4-6]-2"], rate: 30}
  - {at: 22s, do: partition, on: ["hub*", "ward*", "hill*", "!ward1-8", "!hill2-7"], from: "town*", for: 148s}
  - {at: 22s, do: partition, on: hill2-7, from: "town*", for: 103s}
  - {at: 23s, do: remove, on: ["ward*-2", "hill*-2"]}
  - {at: 24s, do: power-loss, on: [hub2-gateway, town7-gateway], for: 3s}
  - {at: 55s, do: power-loss, on: ward1-gateway, for: 2s}
  - at: 56s
    do: remove
    on: town4-2
    approvals: &inside [{admin: admin5, place: hub1-1}, {admin: admin6, place: hub1-1}, {admin: admin7, place: hub1-1}, {admin: admin8, place: hub1-1}, {admin: admin9, place: hub1-1}]
  - {at: 60s, do: remove, on: ["ward*-3", "hill*-3"]}
  - {at: 96s, do: power-loss, on: ward1-8, for: 76s}
  - {at: 100s, do: remove, on: ["ward*-4", "hill*-4"]}
  - {at: 104s, do: remove, on: "town[56]-2", approvals: *inside}
  - {at: 185s, do: approve}
  - {at: 192s, do: approve}
random:
  - {from: 20s, until: 160s, every: 3s, faults: [{do: power-loss, on: ["ward*-1[012]", "hill*-1[012]"], for: 1s}]}
duration: 215s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
