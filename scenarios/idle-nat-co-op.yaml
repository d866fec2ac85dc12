# Target: idle traffic when 14 of the co-op's 140 gateways can be reached from outside.
# Three laptops at a site make as many links off site as 69 do. No renewal falls in
# the sample, so it counts the links alone. idle-renewals.yaml adds the renewals.
version: 1
name: idle-nat-co-op
seed: 1
lease: 48h
sites:
  - {name: town, count: 14, devices: 4, uplink: {delay: 15ms}}
  - {name: dsl, count: 88, devices: 4, uplink: {delay: 30ms, nat: easy, nat_timeout: 20s}}
  - {name: mobile, count: 38, devices: 4, uplink: {delay: 45ms, nat: hard, nat_timeout: 20s}}
steps:
  - {at: 130s, do: sample, label: idle}
duration: 324s
expect: [stable]
