# A weather station uploads one file over a radio link, which takes half a minute. A transfer that moves is no stall.
version: 1
name: slow-upload
seed: 5
lease: 24h
sites:
  - {name: office, devices: 2, networks: [weather]}
  - {name: mast, devices: 1, no_gateway: true, networks: [weather], uplink: {delay: 20ms, kbit_up: 104, kbit_down: 1000, queue: 500ms}}
traffic:
  - {kind: bulk, from: mast-1, to: office-1, every: 1s, size: 330000}
duration: 50s
expect: [tunnels, integrity]
