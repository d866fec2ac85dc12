# Two groups are cut off for two leases: one with two lying vouchers and two
# honest ones, the other only in one direction. Its devices try everything that
# might stretch a lease: restarts, reboots, sleep, old disks and wrong clocks.
version: 1
name: dark-clinic
seed: 730303
lease: 24s
sites:
  - {name: town, count: 11, devices: 2}
  - {name: dark, count: 4, devices: 3, networks: [dark]}
  - {name: mute, devices: 4}
devices:
  - {on: dark4-2, no_battery: true}
traffic:
  - {kind: pairs, from: ["dark*", mute], every: 500ms}
  - {kind: probes, from: "town*", every: 200ms}
  - {kind: requests, from: "dark*", flows: 5}
steps:
  - {at: 1s, do: steal, on: [dark3-2, mute-3], rate: 60}
  - {at: 2s, do: lie, on: [dark1-gateway, dark2-gateway], for: 62s}
  - {at: 7s, do: save-disk, on: "dark*"}
  - {at: 8s, do: partition, on: "dark*", for: 48s}
  - {at: 8s, do: partition, on: mute, one_way: true, for: 48s}
  - {at: 10s, do: remove, on: [dark3-2, mute-3]}
  - {at: 11s, do: suspend, on: dark1-1, by: 1h, for: 1s}
  - {at: 12s, do: power-loss, on: dark4-2, for: 1s}
  - {at: 13s, do: clock, on: [dark2-1, dark3-gateway], by: -10s}
  - {at: 16s, do: reboot, on: dark2-1}
  - {at: 18s, do: restart, on: [dark1-2, dark3-gateway, mute-1]}
  - {at: 20s, do: pause, on: dark4-gateway, for: 16s}
  - {at: 22s, do: power-loss, on: dark2-2, for: 1s}
  - {at: 36s, do: old-disk, on: [dark3-1, dark3-gateway], for: 1s}
  - {at: 38s, do: clock, on: [dark4-1, mute-2], by: -30s}
  - {at: 39s, do: restart, on: dark4-1}
  - {at: 40s, do: reboot, on: mute-2}
  - {at: 44s, do: empty-disk, on: dark1-2, for: 1s}
duration: 95s
expect: [one-chain, never-lost, members-only, cut-off, lapse, resume, tunnels]
