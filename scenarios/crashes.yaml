# Promises: a saved change is never lost, and after a crash a device resumes from
# its last persisted entry. Devices and gateways are killed, paused and lose power
# and disks at random, while admins remove one device after another.
version: 1
name: crashes
seed: 1
history: {entries: 200}
sites:
  - {name: clinic, count: 7, devices: 10, spread: 0.3}
traffic:
  - {kind: probes}
  - {kind: requests, flows: 20}
  - {kind: bulk, flows: 3, size: 1000000}
steps:
  - {at: 2s, do: remove, on: laptops, pick: 14, each: 2s}
  - {at: 9s, do: save-disk, on: all}
  - {at: 12s, do: torn-disk, on: clinic5-1}
  - {at: 13s, do: start, on: clinic5-1}
  - {at: 15s, do: empty-disk, on: clinic5-1, for: 1s}
  - {at: 16s, do: fill-disk, on: clinic6-1, for: 10s}
  # Every gateway at once, just as a removal is being sealed.
  - {at: 20150ms, do: power-loss, on: vouchers, for: 1s}
random:
  - from: 2s
    until: 30s
    every: 700ms
    faults:
      - {do: kill, on: [laptops, "!clinic5-1", "!clinic6-1"], for: 1s}
      - {do: power-loss, on: [laptops, "!clinic5-1", "!clinic6-1"], for: 1s}
      - {do: pause, on: [laptops, vouchers], for: 2s}
      - {do: suspend, on: laptops, by: 3h, for: 1s}
      - {do: old-disk, on: [laptops, "!clinic5-1", "!clinic6-1"], for: 1s}
      - {do: kill, on: vouchers, for: 500ms}
duration: 62s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
