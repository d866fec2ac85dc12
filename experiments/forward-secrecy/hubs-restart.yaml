# Every hub restarts twice, a second before a removal. It is for `qmesh-lab run`.
version: 1
name: hubs-restart
seed: 1
lease: 2m
sites:
  - {name: hub, count: 4, devices: 1, uplink: {delay: 15ms}}
  - {name: clinic, count: 6, devices: 4, uplink: {delay: 25ms, nat: easy}}
  - {name: home, count: 60, devices: 1, no_gateway: true, networks: [home], uplink: {delay: 100ms, nat: easy}}
traffic:
  - {kind: probes, every: 1s}
steps:
  - {at: 10s, do: restart, on: "hub*"}
  - {at: 11s, do: remove, on: clinic3-2}
  - {at: 25s, do: restart, on: "hub*"}
  - {at: 26s, do: remove, on: clinic4-2}
duration: 45s
expect: [one-chain, never-lost, members-only, cut-off, resume, tunnels]
