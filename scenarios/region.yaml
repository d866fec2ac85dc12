# Promise: connected devices drop a removed one within 30 s. Seven clinics are cut off
# together and still reach each other. A firewall lets one ordinary laptop through, which
# must carry in a removal made at that moment, and carry out one signed inside.
version: 1
name: region
seed: 2
lease: 48h
sites:
  - {name: town, count: 10, devices: 2}
  - {name: hub, count: 4, devices: 3, uplink: {delay: 15ms}}
  - {name: hill, count: 2, devices: 4, uplink: {delay: 30ms, loss: 0.01, nat: hard}}
  - {name: ward, devices: 24, uplink: {delay: 30ms, loss: 0.01, nat: easy}}
traffic:
  - {kind: probes, every: 250ms}
steps:
  - {at: 1s, do: steal, on: [ward-2, hub1-2], rate: 40}
  - {at: 1s, do: kill, on: town10-gateway}
  - {at: 20s, do: partition, on: ["hub*", "hill*", ward, "!ward-9"], from: "town*", for: 55s}
  - {at: 21s, do: remove, on: ward-2}
  - at: 40s
    do: remove
    on: hub1-2
    approvals: [{admin: admin1, place: hub2-1}, {admin: admin2, place: hub2-1}, {admin: admin3, place: hub2-1}, {admin: admin4, place: hub2-1}, {admin: admin5, place: hub2-1}]
duration: 100s
expect: [one-chain, members-only, cut-off, tunnels]
