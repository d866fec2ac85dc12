# A removal rotates the group secret. Among 1,000
# members with traffic flowing, five removals must disturb no other tunnel.
# Compare the handshakes and losses after the sample "quiet" with those after "removals".
version: 1
name: rotation
seed: 1
lease: 48h
sites:
  - {name: clinic, count: 14, devices: 70, spread: 0.3, networks: [flat]}
  - {name: office, devices: 20, networks: [flat]}
traffic:
  - {kind: probes, every: 1s}
  - {kind: requests, flows: 50, every: 2s, busy: 5}
steps:
  - {at: 8s, do: sample, label: quiet}
  - {at: 18s, do: sample, label: removals}
  - {at: 19s, do: remove, on: laptops, pick: 5, each: 3s}
  - {at: 36s, do: sample, label: thief}
  - {at: 36s, do: steal, on: clinic7-9, rate: 1000}
  - {at: 46s, do: remove, on: clinic7-9}
duration: 52s
expect: [one-chain, never-lost, quorum, members-only, cut-off, tunnels, integrity]
