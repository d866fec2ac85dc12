# Five clinics lapse, each with two thieves among four laptops, so that some lease relays
# are thieves. When the uplinks return, two gateways falsely say to wait and one is
# dead. Thieves replay grants or pass nothing on. Laptops that were off while their
# neighbours lapsed come back to packets that have waited for them.
version: 1
name: false-waits
seed: 950555
lease: 16s
sites:
  - {name: town, count: 14, devices: 1}
  - {name: desk, devices: 3}
  - {name: ward, count: 5, devices: 5, uplink: {delay: 20ms}}
traffic:
  - {kind: pairs, from: "ward*", every: 200ms}
  - {kind: requests, from: "ward*-[12]", to: "ward*-[12]", flows: 6}
  - {kind: probes, from: desk}
steps:
  - {at: 1s, do: steal, on: "ward*-[34]", rate: 40}
  - {at: 2s, do: replay, on: "ward[135]-[34]"}
  - {at: 6s, do: partition, on: "ward*", for: 26s}
  - at: 10s
    do: remove
    on: "ward*-[34]"
    approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1}]
  - {at: 17s, do: kill, on: "ward[123]-2", for: 10s}
  - {at: 18s, do: suspend, on: "ward[45]-2", for: 15s}
  - {at: 24s, do: withhold, on: "ward[24]-[34]"}
  - {at: 25s, do: stall, on: "ward[12]-gateway", for: 60s}
  - {at: 31s, do: power-loss, on: ward3-gateway, for: 50s}
  - {at: 33s, do: power-loss, on: ward4-1, for: 1s}
  - {at: 70s, do: suspend, on: "ward*-1", by: 1m, for: 1s}
duration: 115s
expect: [one-chain, never-lost, members-only, cut-off, lapse, resume, tunnels]
