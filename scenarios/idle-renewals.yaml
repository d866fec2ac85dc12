# idle-nat-co-op.yaml with a lease 30 times shorter. The sample holds one confirmation
# by each voucher and two renewals by each site, and NATs close between them.
# The figure printed is no day's traffic: take away that of idle-nat-co-op.yaml,
# and divide by 30, for what renewals add to a day at a lease of 48 hours.
version: 1
name: idle-renewals
seed: 1
lease: 96m
sites:
  - {name: town, count: 14, devices: 4, uplink: {delay: 15ms}}
  - {name: dsl, count: 88, devices: 4, uplink: {delay: 30ms, nat: easy, nat_timeout: 20s}}
  - {name: mobile, count: 38, devices: 4, uplink: {delay: 45ms, nat: hard, nat_timeout: 20s}}
steps:
  - {at: 110s, do: sample, label: idle}
duration: 369s
expect: [stable]
