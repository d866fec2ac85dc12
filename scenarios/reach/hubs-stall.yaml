# Target: after all six hubs have stood still for 20 s, a removal is as quick as ever, and no uplink stays flooded.
version: 1
name: hubs-stall
seed: 1
lease: 2m
history: {entries: 500}
sites:
  - {name: hub, count: 6, devices: 4, uplink: {delay: 10ms, loss: 0.002, kbit: 5000, queue: 300ms}}
  - {name: dsl, count: 40, devices: 5, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit: 1000, queue: 400ms, nat: easy}}
  - {name: mobile, count: 20, devices: 5, uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, kbit: 2000, queue: 400ms, nat: hard}}
traffic:
  - {kind: probes, flows: 100, every: 1s}
steps:
  - {at: 20s, do: sample, label: before}
  - {at: 40s, do: pause, on: "hub*-gateway", for: 20s}
  - {at: 40s, do: sample, on: dsl1-2, label: stalled}
  - {at: 64s, do: sample, label: resumed, uplink_kb: 15000}
  - {at: 70s, do: remove, on: dsl30-3, stolen: true}
  - {at: 120s, do: sample, label: later}
duration: 125s
limits: {cut_off: 2s}
expect: [cut-off, tunnels, limits]
