# Tunnels must not flap. Twenty-four rotations, three times what a device keeps,
# fall around WireGuard's rekey at 120 s. One clinic is cut off through all of
# them, one is fed by a withholding gateway, and secrets' openers lose power.
version: 1
name: a-rekey
seed: 731717
lease: 48h
sites:
  - {name: clinic, count: 7, devices: 4, networks: [flat]}
  - {name: stock, devices: 24, no_gateway: true}
devices:
  - {on: stock, off: true}
traffic:
  - {kind: pairs, from: "clinic*-[23]", every: 400ms}
  - {kind: bulk, from: "clinic*-1", to: "clinic*-2", size: 300000, every: 2s}
steps:
  - {at: 90s, do: partition, on: clinic7, for: 29s}
  - {at: 90s, do: withhold, on: clinic6-gateway, for: 40s}
  - {at: 92s, do: remove, on: stock, each: 1300ms}
random:
  - {from: 92s, until: 124s, every: 2s, faults: [{do: power-loss, on: "clinic[1-5]-gateway", for: 1s}]}
duration: 165s
expect: [one-chain, never-lost, quorum, cut-off, resume, tunnels, integrity]
