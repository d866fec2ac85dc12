# Idle roamers and sites get new addresses from their carrier just before a removal, three times. Each follows an earlier removal by 3, 4 and 6 s.
version: 1
name: new-addresses
seed: 1
lease: 48h
history: {entries: 100, authority: 20}
sites:
  - {name: town, count: 8, devices: 3, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 100000, kbit_down: 100000}}
  - {name: mobile, count: 4, devices: 6, uplink: &mobile {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: road, count: 30, devices: 1, no_gateway: true, networks: [road], uplink: *mobile}
steps:
  - {at: 1s, do: remove, on: town3-2, approvals: &five [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 3s}]}
  - {at: 4s, do: remove, on: town4-2, approvals: *five}
  - {at: 6700ms, do: renumber, on: &carrier ["mobile*-gateway", "road*"]}
  - {at: 15s, do: remove, on: town5-2, approvals: *five}
  - {at: 19s, do: remove, on: town6-2, approvals: *five}
  - {at: 21700ms, do: renumber, on: *carrier}
  - {at: 31s, do: remove, on: town7-2, approvals: *five}
  - {at: 37s, do: remove, on: town8-2, approvals: *five}
  - {at: 39700ms, do: renumber, on: *carrier}
duration: 50s
expect: [one-chain, cut-off]
