# Ten new devices at a clinic with a slow, lossy uplink each need the membership of 9,800.
# Most members are switched off, so one machine is enough.
version: 1
name: newcomers
seed: 1
lease: 48h
history: {entries: 100}
sites:
  - {name: town, count: 9, devices: 2, uplink: {delay: 25ms, loss: 0.01}}
  - {name: clinic, devices: 24, uplink: {delay: 25ms, loss: 0.01, kbit: 4000, queue: 200ms, nat: easy}}
  - {name: dark, count: 10, devices: 975, no_gateway: true}
devices:
  - {on: "dark*", off: true}
  - {on: ["clinic-1?"], joining: true}
steps:
  - {at: 8s, do: sample, label: adds, on: ["clinic*"]}
  - {at: 9s, do: add, on: joining, each: 1s}
duration: 40s
expect: [one-chain, never-lost, quorum]
