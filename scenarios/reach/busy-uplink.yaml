# Target: 200 MB a day of control traffic on the uplink of a site whose devices are all busy. That is 139 KB a minute.
version: 1
name: busy-uplink
seed: 1
lease: 48h
sites:
  - {name: town, count: 10, devices: 2, uplink: {delay: 25ms}}
  - {name: busy, devices: 70, uplink: {delay: 25ms, nat: easy}}
traffic:
  - {kind: probes, from: busy, every: 250ms}
steps:
  - {at: 20s, do: sample, on: busy-1, label: busy, uplink_kb: 139}
  - {at: 80s, do: sample, on: busy-1, label: end}
duration: 81s
expect: [limits]
