# Target: 2 s for a busy laptop that loses its LAN but not its way out.
# Three laptops are cut from their LANs and from all sites but one, where a removal is then made.
version: 1
name: laptop-loses-its-lan
seed: 1
lease: 48h
sites:
  - {name: desk, devices: 6, networks: [net], uplink: {delay: 25ms, loss: 0.01}}
  - {name: far, count: 6, devices: 2, networks: [net], uplink: {delay: 25ms, loss: 0.01}}
  - {name: natted, count: 3, devices: 10, networks: [net], uplink: {delay: 25ms, loss: 0.01, nat: easy}}
steps:
  - {at: 4s, do: steal, on: desk-2, rate: 200}
  - {at: 10s, do: partition, on: [desk, natted1-3, natted2-4, natted3-5]}
  - {at: 10s, do: remove, on: desk-2, approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 1s}]}
duration: 28s
limits: {cut_off: 15s, busy_cut_off: 2s}
expect: [cut-off, members-only, limits]
