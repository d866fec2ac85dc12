# Ten times the co-op, for many machines: 1,400 live gateways, of which 140 can be reached, and 47 live laptops.
# Simulated: the other members of 98,000 are in the log only, and the lab emulates 100 ms round trips, 2% loss and the NATs.
# Enrolling 1,400 gateways one by one changes the sealers about 500 times, which the authority entries stand for.
version: 1
name: ten-times
seed: 1
lease: 48h
history: {entries: 25000, authority: 500, members: 96553}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 25ms, loss: 0.01}}
  - {name: town, count: 137, devices: 1, uplink: {delay: 25ms, loss: 0.01}}
  - {name: clinic, count: 20, devices: 3, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: new, count: 4, devices: 2, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: village, count: 936, devices: 1, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: mobile, count: 300, devices: 1, uplink: {delay: 25ms, loss: 0.01, nat: hard}}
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
