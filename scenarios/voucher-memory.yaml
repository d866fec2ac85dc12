# Target: an idle voucher holds at most 25 MiB at 9,800 members. Only the largest site
# and the gateways run, so one machine is enough. Their copies of the log take 8 GB.
version: 1
name: voucher-memory
seed: 1
lease: 48h
history: {entries: 25000, authority: 20}
sites:
  - {name: clinic, devices: 112}
  - {name: small, count: 2, devices: 2}
  - {name: tiny, count: 137, devices: 1}
  - {name: dark, count: 10, devices: 955, no_gateway: true}
devices:
  - {on: "dark*", off: true}
  - {on: ["clinic-6*"], pick: 5, joining: true}
  - {on: ["clinic-7*"], pick: 2, behind: 5000, off: true}
steps:
  - {at: 12s, do: sample, label: started, on: ["clinic*"]}
  - {at: 13s, do: add, on: joining, each: 1s}
  - {at: 19s, do: remove, on: "clinic-5*", each: 1s}
  - {at: 30s, do: start, on: behind}
  - {at: 45s, do: sample, label: after, on: ["clinic*"]}
  - {at: 46s, do: command, on: clinic-gateway, args: [log, --csv]}
  - {at: 58s, do: sample, label: audited, on: ["clinic*"]}
expect: [one-chain, never-lost, quorum]
