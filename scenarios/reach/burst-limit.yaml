# Target: 0.5 s for each of 100 separate removals among 1,000 members under traffic.
version: 1
name: burst-limit
seed: 1
lease: 48h
sites:
  - {name: clinic, count: 14, devices: 70, spread: 0.3}
  - {name: office, devices: 20}
traffic:
  - {kind: probes, every: 1s}
steps:
  - {at: 8s, do: sample, label: burst}
  - {at: 9s, do: remove, on: laptops, pick: 100, each: 50ms, stolen: true, rate: 70}
  # Removals that lost a race for a position bite at once, and are logged by this.
  - {at: 35s, do: approve}
duration: 45s
limits: {cut_off: 500ms}
expect: [limits, one-chain, never-lost, quorum, members-only, cut-off, tunnels]
