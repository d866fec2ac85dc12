# A site of 70 lapses behind a gateway that says "wait" to everything, with one
# more such voucher elsewhere. See "tunnels after a lapse" in the report.
version: 1
name: recovery
seed: 1
lease: 2m
sites:
  - {name: town, count: 9, devices: 2, uplink: {delay: 25ms}}
  - {name: clinic, devices: 70, uplink: {delay: 25ms}}
traffic:
  - {kind: probes, from: [clinic, "!clinic-gateway"], to: [clinic, "!clinic-gateway"]}
steps:
  - {at: 1s, do: stall, on: [clinic-gateway, town9-gateway]}
  - {at: 2s, do: partition, on: clinic, for: 150s}
duration: 215s
expect: [lapse]
