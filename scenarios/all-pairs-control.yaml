# all-pairs.yaml with no removal, to compare its handshakes and losses with.
version: 1
name: all-pairs-control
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
  # The second rekeys begin at 340 s. Up to here each pair has made exactly one.
  - {at: 330s, do: sample, label: rekeyed}
duration: 345s
expect: [tunnels]
