# For `qmesh-lab swarm`: 100 sites miss a removal of 300 and a theft, and return together to six hubs of 10 Mbit/s.
version: 1
name: region-returns
seed: 1
lease: 48h
cold_start: true
history: {entries: 20, members: 5400, removed: 200}
sites:
  - {name: desk, count: 3, devices: 4, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, nat: easy}}
  - {name: forwarded, count: 6, devices: 2, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: clinic, count: 3, devices: 8, uplink: &dsl {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: dsl, count: 60, devices: 5, uplink: *dsl}
  - {name: mobile, count: 28, devices: 5, uplink: &mobile {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 12, devices: 5, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
traffic:
  - {kind: probes, flows: 150, every: 1s, busy: 2}
steps:
  - {at: 1s, do: partition, on: &region ["dsl*", "mobile*", "satellite*"]}
  - {at: 2s, do: sample, label: away}
  - {at: 2s, do: remove, on: &thieves ["clinic*-[4-7]"], pick: 1, logged: 299}
  - {at: 5s, do: remove, on: *thieves, pick: 1}
  - {at: 70s, do: heal, on: *region}
duration: 90s
