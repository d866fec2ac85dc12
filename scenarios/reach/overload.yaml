# Target: 2 s and no lapse, with 1,000 busy daemons on 32 cores, all pairs live and a lease of 2 minutes. It takes about 40 GiB.
version: 1
name: overload
seed: 1
lease: 2m
history: {entries: 5000}
sites:
  - {name: clinic, count: 14, devices: 70, networks: [flat]}
  - {name: spare, devices: 20, no_gateway: true, networks: [flat]}
devices:
  - {on: clinic14-2, behind: 5000, off: true}
traffic:
  - {kind: pairs, from: [all, "!spare"], every: 85s}
  - {kind: probes, from: [all, "!spare"], to: [all, "!spare"], every: 250ms}
steps:
  - {at: 120s, do: remove, on: spare, each: 4s, stolen: true}
  - {at: 150s, do: start, on: behind}
duration: 240s
limits: {cut_off: 2s}
expect: [cut-off, tunnels, limits]
