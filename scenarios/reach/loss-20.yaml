# Target: 2 s at 20% loss in bursts of 1 s, on full uplinks. The last eight removals find their gateway standing still.
version: 1
name: loss-20
seed: 1
lease: 48h
sites:
  - {name: desk, count: 3, devices: 6, networks: [flat], uplink: {delay: 45ms, jitter: 20ms, loss: 0.2, burst: 1s, kbit: 2000, queue: 400ms, nat: hard}}
  - {name: town, count: 4, devices: 6, networks: [flat], uplink: {delay: 15ms, loss: 0.002, kbit: 10000, queue: 300ms}}
  - {name: dsl, count: 4, devices: 5, networks: [flat], uplink: {delay: 30ms, jitter: 10ms, loss: 0.2, burst: 1s, kbit: 2000, queue: 400ms, nat: easy}}
  - {name: wall, count: 2, devices: 5, networks: [flat], uplink: {delay: 30ms, loss: 0.2, burst: 1s, kbit: 2000, queue: 400ms, nat: hard, tcp_only: true}}
  - {name: sat, count: 2, devices: 4, networks: [flat], uplink: {delay: 295ms, jitter: 20ms, loss: 0.2, burst: 1s, kbit: 1500, queue: 600ms, nat: hard}}
traffic:
  - {kind: bulk, from: ["desk*-2", "dsl*-1", "wall*-1", "sat*-1"], to: ["desk*-3", "dsl*-2", "wall*-2"], size: 3000000, every: 10ms}
steps:
  - {at: 15s, do: remove, on: ["town*-1", "town*-2", "town*-3"], each: 4s, approvals: [{admin: admin1, place: desk1-1}, {admin: admin2, place: desk1-1}, {admin: admin3, place: desk1-1}, {admin: admin4, place: desk1-1}, {admin: admin5, place: desk1-1}]}
  - {at: 70.9s, do: pause, on: desk1-gateway, for: 6s}
  - {at: 70s, do: remove, on: town1-4, approvals: &late [{admin: admin1, place: desk1-1}, {admin: admin2, place: desk1-1}, {admin: admin3, place: desk1-1}, {admin: admin4, place: desk1-1}, {admin: admin5, place: desk1-1, after: 1s}]}
  - {at: 78.9s, do: pause, on: desk1-gateway, for: 6s}
  - {at: 78s, do: remove, on: town2-4, approvals: *late}
  - {at: 86.9s, do: pause, on: desk1-gateway, for: 6s}
  - {at: 86s, do: remove, on: town3-4, approvals: *late}
  - {at: 94.9s, do: pause, on: desk1-gateway, for: 6s}
  - {at: 94s, do: remove, on: town4-4, approvals: *late}
  - {at: 102.9s, do: pause, on: desk1-gateway, for: 6s}
  - {at: 102s, do: remove, on: town1-5, approvals: *late}
  - {at: 110.9s, do: pause, on: desk1-gateway, for: 6s}
  - {at: 110s, do: remove, on: town2-5, approvals: *late}
  - {at: 118.9s, do: pause, on: desk1-gateway, for: 6s}
  - {at: 118s, do: remove, on: town3-5, approvals: *late}
  - {at: 126.9s, do: pause, on: desk1-gateway, for: 6s}
  - {at: 126s, do: remove, on: town4-5, approvals: *late}
duration: 165s
limits: {cut_off: 2s}
expect: [cut-off, limits]
