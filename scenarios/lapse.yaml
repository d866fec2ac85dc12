# Promise: a device cut off past its lease keeps tunnels only to vouchers, with
# M-1 = 2 lying vouchers on its side. A phone in the cut-off clinic is removed
# meanwhile, and after the heal none of its packets may pass.
version: 1
name: lapse
seed: 1
lease: 20s
sites:
  - {name: clinic, count: 7, devices: 4}
  - {name: remote, count: 3, devices: 5}
traffic:
  - {kind: pairs, from: "remote*", every: 100ms}
  - {kind: probes, from: "clinic*"}
  - {kind: requests, from: "remote*", flows: 6}
steps:
  - {at: 2s, do: lie, on: [remote2-gateway, remote3-gateway]}
  - {at: 8s, do: partition, on: "remote*", for: 32s}
  - {at: 10s, do: steal, on: remote1-4}
  - {at: 12s, do: remove, on: remote1-4}
  - {at: 30s, do: clock, on: [remote1-1, remote2-1], by: -1h}
  - {at: 32s, do: restart, on: remote1-2}
  - {at: 33s, do: reboot, on: remote2-2}
duration: 72s
expect: [one-chain, never-lost, members-only, cut-off, lapse, tunnels]
