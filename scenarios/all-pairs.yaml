# The worst case for tunnels: 1,000 members with all 499,500 tunnels live, through 20
# removals and past WireGuard's rekey at 120 s. The 20 devices that are removed
# are extra. Compare with all-pairs-control.yaml. It takes about 40 GiB.
version: 1
name: all-pairs
seed: 1
lease: 48h
sites:
  - {name: clinic, count: 14, devices: 70, networks: [flat]}
  - {name: office, devices: 20, networks: [flat]}
  - {name: spare, devices: 20, no_gateway: true, networks: [flat]}
traffic:
  - {kind: pairs, from: [all, "!spare"], every: 85s}
steps:
  - {at: 100s, do: sample, label: live}
  - {at: 165s, do: remove, on: spare, each: 4s}
  # The second rekeys begin at 340 s. Up to here each pair has made exactly one.
  - {at: 330s, do: sample, label: rekeyed}
duration: 345s
expect: [one-chain, never-lost, cut-off, tunnels]
