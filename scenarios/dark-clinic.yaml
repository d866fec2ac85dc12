# The co-op's gateways alone. The first sample gives their idle traffic. Then one site is cut off
# for three minutes, and each gateway's log should hold one site-dark and one site-back.
version: 1
name: dark-clinic
seed: 1
lease: 48h
sites:
  - {name: town, count: 14, devices: 1, uplink: {delay: 15ms}}
  - {name: dsl, count: 88, devices: 1, uplink: {delay: 30ms, nat: easy, nat_timeout: 20s}}
  - {name: mobile, count: 38, devices: 1, uplink: {delay: 45ms, nat: hard, nat_timeout: 20s}}
steps:
  - {at: 80s, do: sample, label: idle}
  - {at: 200s, do: sample, label: dark}
  - {at: 201s, do: partition, on: mobile7, for: 180s}
duration: 450s
expect: [stable]
