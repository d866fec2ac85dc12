# Target: 50 MB a day for an idle site behind NAT while a tenth of the gateways are dead. That is 69 KB in two minutes.
# A hub may carry its share of the others' too, both in and out: 1 + 2 × 40 / 20 times as much.
version: 1
name: idle-uplink
seed: 1
lease: 48h
sites:
  - {name: town, count: 20, devices: 4, uplink: {delay: 15ms}}
  - {name: dsl, count: 14, devices: 4, uplink: {delay: 30ms, nat: easy, nat_timeout: 20s}}
  - {name: mobile, count: 6, devices: 4, uplink: {delay: 45ms, nat: hard, nat_timeout: 20s}}
steps:
  - {at: 10s, do: kill, on: [town1-gateway, town2-gateway, dsl1-gateway, mobile1-gateway]}
  - {at: 90s, do: sample, on: [dsl*, mobile*], label: idle, uplink_kb: 69}
  - {at: 210s, do: sample, label: hubs, uplink_kb: 345}
  - {at: 330s, do: sample, label: end}
duration: 331s
expect: [limits]
