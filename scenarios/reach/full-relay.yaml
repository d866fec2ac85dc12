# Target: a relay that is flat out with small packets delays an order by 10 ms at most.
# Every site but one is behind a hard NAT, and no uplink adds any delay. The limit allows 10 ms more for the spread itself.
version: 1
name: full-relay
seed: 1
lease: 48h
sites:
  - {name: desk, devices: 22, uplink: {nat: hard}}
  - {name: left, devices: 5, networks: [load], uplink: {nat: hard}}
  - {name: right, devices: 5, networks: [load], uplink: {nat: hard}}
  - {name: relay, devices: 1}
  - {name: quiet, devices: 3, uplink: {nat: hard}}
traffic:
  - {kind: probes, from: [left, "!vouchers"], to: [right, "!vouchers"], flows: 16, every: 100us}
steps:
  - {at: 5s, do: remove, on: [desk, "!desk-gateway", "!desk-1"], each: 1s, approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 1s}]}
limits: {cut_off: 20ms}
expect: [cut-off, limits]
