# A gateway that is also a hub gets 4% of a core. All 120 laptops report to it, a few of them far more than the rest.
# Target: it cuts off within 0.5 s and keeps its lease.
version: 1
name: starved-gateway
seed: 41
lease: 2m
admins: 3
quorum: 2
sites:
  - {name: office, count: 4, devices: 1, uplink: {delay: 15ms, nat: public}}
  - {name: campus, devices: 121, uplink: {delay: 15ms, nat: public}}
  - {name: van, devices: 8, no_gateway: true, networks: [yard], uplink: {delay: 15ms, nat: easy}}
devices:
  - {on: campus-gateway, networks: [yard], cpu: 0.04, cores: 1}
traffic:
  - {kind: probes, from: [campus, "!vouchers"], to: campus-gateway, every: 1s}
  - {kind: probes, from: "campus-?", to: campus-gateway, every: 100ms}
steps:
  - {at: 15s, do: steal, on: van, rate: 20}
  - {at: 20s, do: remove, on: van, each: 5s}
duration: 65s
limits: {cut_off: 500ms}
expect: [cut-off, tunnels, limits]
