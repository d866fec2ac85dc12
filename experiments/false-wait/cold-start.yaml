# 140 vouchers and 14 full sites start at once. Run it on few cores, and compare
# how long the leases take: see journal/cold-start.md.
version: 1
name: cold-start
seed: 1
lease: 48h
cold_start: true
sites:
  - {name: clinic, count: 14, devices: 61, uplink: {delay: 25ms}}
  - {name: post, count: 126, devices: 1, uplink: {delay: 25ms}}
duration: 1s
