# ten-times.yaml for one machine: 200 live gateways, so that not all are sealers, and 9,800 members, most in the log only.
version: 1
name: ten-times-small
seed: 1
lease: 48h
history: {entries: 2500, authority: 20, members: 9553}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 25ms, loss: 0.01}}
  - {name: town, count: 17, devices: 1, uplink: {delay: 25ms, loss: 0.01}}
  - {name: clinic, count: 20, devices: 3, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: new, count: 4, devices: 2, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: village, count: 116, devices: 1, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: mobile, count: 40, devices: 1, uplink: {delay: 25ms, loss: 0.01, nat: hard}}
devices:
  - {on: "new*-1", joining: true}
traffic:
  - {kind: probes, from: "clinic*-1", to: "clinic*-gateway", every: 500ms}
# The deciding admin has a desk to itself, so that no other admin's signature starts the clock.
# It signs late enough that the four before it have finished, or the thief would stop before it is cut off.
steps:
  - {at: 20s, do: sample, label: quiet}
  - {at: 30s, do: sample, label: removals}
  - {at: 34s, do: remove, on: "clinic*-2", each: 8s, stolen: true, rate: 700, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3, place: desk1-1}, {admin: admin4}, {admin: admin5, place: desk3-1, after: 7s}]}
  - {at: 202s, do: sample, label: adds}
  - {at: 204s, do: add, on: joining, each: 12s}
duration: 265s
expect: [one-chain, never-lost, quorum, members-only, cut-off, tunnels]
