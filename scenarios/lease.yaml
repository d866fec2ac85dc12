# The lease's promises at its full 2 minutes. Four sites are cut off for longer
# than that, with M-1 = 2 lying vouchers and two honest ones, one of which replays
# old grants. Their laptops step their clocks, reboot, sleep and go back to old
# disks, and a phone among them is removed meanwhile. Connected devices have clocks
# in 1970 and 2099. When the uplink returns, one gateway falsely says to wait.
version: 1
name: lease
seed: 1
lease: 2m
sites:
  - {name: town, count: 11, devices: 3}
  - {name: dark, count: 4, devices: 7}
devices:
  - {on: dark4-5, no_battery: true}
traffic:
  - {kind: pairs, from: "dark*", every: 250ms}
  - {kind: probes, from: "town*", every: 200ms}
  - {kind: requests, from: "dark*", flows: 6}
steps:
  - {at: 1s, do: clock, on: [town4-1, town5-gateway], year: 1970}
  - {at: 1s, do: clock, on: [town4-2, town6-gateway], year: 2099}
  - {at: 1s, do: replay, on: dark3-gateway}
  - {at: 2s, do: steal, on: dark4-6, rate: 60}
  - {at: 6s, do: lie, on: [dark1-gateway, dark2-gateway], for: 150s}
  - {at: 9s, do: save-disk, on: "dark*"}
  - {at: 10s, do: partition, on: "dark*", for: 140s}
  - {at: 12s, do: remove, on: dark4-6}
  # While the lease runs.
  - {at: 30s, do: clock, on: ["dark*-1", dark4-gateway], by: -20s}
  - {at: 40s, do: reboot, on: ["dark*-1", dark4-5]}
  - {at: 45s, do: suspend, on: "dark*-2", for: 30s}
  - {at: 60s, do: old-disk, on: ["dark*-3", dark4-gateway], for: 1s}
  - {at: 100s, do: command, on: dark3-6, args: [status]}
  - {at: 115s, do: suspend, on: "dark*-4", for: 20s}
  # After it has ended, at 130 s.
  - {at: 133s, do: clock, on: "dark*-2", by: -1m}
  - {at: 135s, do: reboot, on: "dark*-2"}
  - {at: 137s, do: old-disk, on: "dark*-3", for: 1s}
  - {at: 140s, do: command, on: dark3-6, args: [status]}
  - {at: 145s, do: stall, on: dark4-gateway, for: 11s}
duration: 185s
expect: [one-chain, never-lost, members-only, cut-off, lapse, resume, tunnels, integrity]
