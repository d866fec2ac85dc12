# Catch-up at scale: devices return 5,000 and 50,000 entries behind, 20
# of them authority entries, while 200 others renew their leases every 3 s.
version: 1
name: catch-up
seed: 1
lease: 2m
history: {entries: 50000, authority: 20}
sites:
  - {name: clinic, count: 10, devices: 21}
devices:
  - {on: [clinic4-5, clinic5-5, clinic6-5], behind: 5000, off: true}
  - {on: [clinic7-5, clinic8-5, clinic9-5], behind: 50000, off: true}
traffic:
  - {kind: probes, from: behind}
  - {kind: probes, flows: 40, every: 250ms}
steps:
  - {at: 4s, do: start, on: behind, each: 2s}
  - {at: 17s, do: sample, on: behind, label: caught-up}
  - {at: 18s, do: remove, on: laptops, pick: 1}
duration: 23s
expect: [one-chain, never-lost, cut-off, tunnels]
