# Target: when the best hubs die at peak, a thief is cut off in 1 s. Flows are silent for 2 s at most, or 3 s by satellite.
# Two of the records servers get four flows in five, and all are behind a port-randomising NAT, so their flows are relayed.
version: 1
name: hubs-die-at-peak
seed: 3
lease: 48h
sites:
  - {name: desk, devices: 4, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, nat: easy}}
  - {name: town, count: 3, devices: 1, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001}}
  - {name: forwarded, count: 5, devices: 1, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: records, devices: 6, networks: [care], uplink: {delay: 15ms, jitter: 3ms, loss: 0.001, nat: hard}}
  - {name: dsl, count: 3, devices: 6, spread: 0.6, networks: [care], uplink: *dsl}
  - {name: mobile, count: 2, devices: 6, spread: 0.6, networks: [care], uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, nat: hard}}
  - {name: satellite, count: 2, devices: 5, networks: [care], uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
traffic:
  - {kind: probes, from: ["dsl*", "mobile*", "satellite*"], to: records, flows: 50, busy: 2}
  - {kind: probes, from: records, to: ["mobile*", "satellite*"]}
steps:
  - {at: 14s, do: remove, on: desk-3, stolen: true, rate: 200, approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 2s}]}
  - {at: 16s, do: kill, on: "town*"}
duration: 26s
limits: {cut_off: 1s, flows: 3s}
expect: [cut-off, members-only, limits]
