# A server on a tenth of a core is offered about ten times what it can carry, mostly by three members. Thieves add to that.
# Target: it cuts off within 0.1 s over light, and keeps its lease. The floods lose most of their probes, but no flow stops.
version: 1
name: flooded-server
seed: 43
lease: 30s
admins: 3
quorum: 2
sites:
  - {name: office, count: 4, devices: 1, uplink: {delay: 15ms, nat: public}}
  - {name: clinic, devices: 20, uplink: {delay: 15ms, nat: public}}
devices:
  - {on: clinic-1, cpu: 0.1, cores: 1}
traffic:
  - {kind: probes, from: [clinic-2, clinic-3, clinic-4], to: clinic-1, every: 100us}
  - {kind: probes, from: clinic-5, to: clinic-1, every: 400us}
  - {kind: probes, from: [clinic-6, clinic-7, clinic-8, clinic-9], to: clinic-1, every: 100ms}
steps:
  - {at: 8s, do: remove, on: "clinic-1?", each: 4s, stolen: true}
duration: 55s
limits: {cut_off: 130ms}
expect: [cut-off, tunnels, limits]
