# The cost of a removal of 300 at each device, among 100,000 members. Compare the phase "leavers" with "quiet" in time.txt.
version: 1
name: cost-of-leavers
seed: 1
lease: 48h
history: {entries: 100, members: 100000, removed: 20000}
sites:
  - {name: town, count: 4, devices: 2, uplink: {delay: 10ms}}
  - {name: dsl, devices: 14, uplink: {delay: 25ms, nat: easy}}
  - {name: road, count: 4, devices: 1, no_gateway: true, networks: [road], uplink: {delay: 40ms, nat: hard}}
steps:
  - {at: 10s, do: sample, label: quiet}
  - {at: 12s, do: sample, label: leavers}
  - {at: 12s, do: remove, on: dsl-8, logged: 299, approvals: &late [{admin: admin1, place: town1-1}, {admin: admin2, place: town1-1}, {admin: admin3, place: town1-1}, {admin: admin4, place: town1-1}, {admin: admin5, place: town1-1, after: 3s}]}
  - {at: 17s, do: remove, on: dsl-9, logged: 299, approvals: *late}
  - {at: 22s, do: remove, on: dsl-10, logged: 299, approvals: *late}
  - {at: 27s, do: remove, on: dsl-11, logged: 299, approvals: *late}
  - {at: 32s, do: remove, on: dsl-12, logged: 299, approvals: *late}
  - {at: 37s, do: remove, on: dsl-13, logged: 299, approvals: *late}
  - {at: 44s, do: sample, label: after}
duration: 45s
expect: [one-chain, cut-off]
