# Target: when an uplink returns, a site of 70 cuts a key off in 2 s and its flows work in 3 s, for under 500 KB.
# The two flows that cross the uplink take 12 KB of that.
version: 1
name: uplink-returns
seed: 1
lease: 48h
sites:
  - {name: open, count: 4, devices: 3, networks: [net], uplink: {delay: 25ms, loss: 0.01}}
  - {name: town, count: 10, devices: 1, networks: [net], uplink: {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: dark, devices: 70, networks: [net], uplink: {delay: 25ms, loss: 0.01, kbit_up: 900, kbit_down: 4000, queue: 800ms, nat: easy}}
traffic:
  - {kind: probes, from: dark, to: dark, every: 250ms}
  - {kind: probes, from: dark-3, to: open1-1, every: 250ms}
  - {kind: probes, from: open2-1, to: dark-4, every: 250ms}
steps:
  - {at: 8s, do: partition, on: dark, for: 35s}
  - {at: 10s, do: remove, on: open4-2}
  - {at: 20s, do: renumber, on: dark}
  - {at: 43s, do: sample, on: dark-1, label: returned, uplink_kb: 500}
  - {at: 53s, do: sample, on: dark-1, label: settled}
duration: 56s
limits: {cut_off: 2s, flows: 3s}
expect: [cut-off, limits]
