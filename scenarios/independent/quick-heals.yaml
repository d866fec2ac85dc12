# Sites behind NATs and firewalls are cut off, miss a removal, and each regain one reachable voucher
# only. They have 7 s to cut their thieves off.
version: 1
name: quick-heals
seed: 1640606
lease: 48h
sites:
  - {name: town, count: 12, devices: 2, uplink: {delay: 10ms}}
  - {name: easy, devices: 5, uplink: {delay: 35ms, nat: easy}}
  - {name: hard, devices: 5, uplink: {delay: 35ms, nat: hard, nat_timeout: 20s}}
  - {name: wall, devices: 5, uplink: {delay: 35ms, tcp_only: true, nat: hard}}
  - {name: moved, devices: 5, uplink: {delay: 35ms, nat: easy}}
  - {name: open, devices: 5, uplink: {delay: 35ms}}
traffic:
  - {kind: probes, every: 200ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: &thieves [easy-3, hard-3, wall-3, moved-3, open-3], rate: 40}
  - {at: 10s, do: partition, on: easy, from: [all, "!easy", "!town5"], for: 80s}
  - {at: 10s, do: partition, on: hard, from: [all, "!hard", "!town6"], for: 80s}
  - {at: 10s, do: partition, on: wall, from: [all, "!wall", "!town7"], for: 80s}
  - {at: 10s, do: partition, on: moved, from: [all, "!moved", "!town8"], for: 80s}
  - {at: 10s, do: partition, on: open, from: [all, "!open", "!town9"], for: 80s}
  - {at: 10s, do: partition, on: town5, from: easy, for: 31s}
  - {at: 10s, do: partition, on: town6, from: hard, for: 38s}
  - {at: 10s, do: partition, on: town7, from: wall, for: 46s}
  - {at: 10s, do: partition, on: town8, from: moved, for: 53s}
  - {at: 10s, do: partition, on: town9, from: open, for: 65s}
  - {at: 14s, do: remove, on: *thieves}
  - {at: 45s, do: renumber, on: moved}
random:
  - {from: 5s, until: 85s, every: 4s, faults: [{do: power-loss, on: "town1?-gateway", for: 1s}]}
duration: 120s
limits: {cut_off: 7s}
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity, limits]
