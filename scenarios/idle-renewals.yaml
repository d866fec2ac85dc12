# idle-nat-co-op.yaml with a lease 60 times shorter. The sample holds each voucher's second and
# third routine confirmation, and the renewals of as long. NATs close between them.
# The figure printed is no day's traffic: take away that of idle-nat-co-op.yaml,
# and divide by 60, for what renewals add to a day at a lease of 48 hours.
version: 1
name: idle-renewals
seed: 1
lease: 48m
sites:
  - {name: town, count: 14, devices: 4, uplink: {delay: 15ms}}
  - {name: dsl, count: 88, devices: 4, uplink: {delay: 30ms, nat: easy, nat_timeout: 20s}}
  - {name: mobile, count: 38, devices: 4, uplink: {delay: 45ms, nat: hard, nat_timeout: 20s}}
steps:
  - {at: 190s, do: sample, label: idle}
duration: 449s
expect: [stable]
