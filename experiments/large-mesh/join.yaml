# Four devices join on their gateways' LANs. The log is that of health-system, and only the 140 hubs and those sites run.
version: 1
name: join
seed: 1
lease: 48h
history: {entries: 1000, authority: 20, removed: 20000, members: 99850, rules: 10}
sites:
  - {name: desk, count: 3, devices: 2, uplink: &wan {delay: 25ms, loss: 0.01}}
  - {name: town, count: 137, devices: 1, uplink: *wan}
  - {name: new, count: 4, devices: 2, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
devices:
  - {on: "new*-1", joining: true}
steps:
  - {at: 10s, do: add, on: joining, each: 8s}
duration: 50s
expect: [one-chain, never-lost, quorum]
