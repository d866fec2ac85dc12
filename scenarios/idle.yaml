# Target: idle traffic at production timers, for lone roaming devices and for a
# site's uplink, scaled from two minutes to a day. So short a run sees few of the
# lease renewals, which come every 72 minutes.
version: 1
name: idle
seed: 1
lease: 48h
sites:
  - {name: town, count: 10, devices: 2}
  - {name: clinic, count: 2, devices: 70, uplink: {delay: 20ms, nat: easy}}
  - {name: roaming, count: 4, devices: 1, no_gateway: true, networks: [clinic1], uplink: {delay: 40ms, nat: easy}}
steps:
  - {at: 45s, do: sample, label: idle}
duration: 165s
expect: [stable]
