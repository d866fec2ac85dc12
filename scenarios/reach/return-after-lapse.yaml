# Target: the same times when the site has been cut off past its lease, every device has a new address,
# and all of them want the uplink at once.
version: 1
name: return-after-lapse
seed: 1
lease: 45s
sites:
  - {name: open, count: 3, devices: 2, networks: [net], uplink: {delay: 10ms}}
  - {name: town, count: 10, devices: 1, networks: [net], uplink: {delay: 25ms, nat: easy}}
  - {name: dark, devices: 45, networks: [net], uplink: {delay: 25ms, kbit: 900, queue: 800ms, nat: easy}}
traffic:
  - {kind: probes, from: dark-3, to: dark-4}
  - {kind: probes, from: dark-5, to: dark-6}
  - {kind: requests, from: dark, to: open1-1, every: 5s}
steps:
  - {at: 8s, do: partition, on: dark, for: 52s}
  - {at: 10s, do: remove, on: town10-gateway}
  - {at: 56s, do: move, on: dark}
  - {at: 60s, do: sample, on: dark-1, label: returned}
  - {at: 72s, do: sample, on: dark-1, label: settled}
duration: 80s
limits: {cut_off: 2s, flows: 3s}
expect: [cut-off, lapse, limits]
