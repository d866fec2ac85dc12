# Many small sites, 100 ms round trips and 2% loss between them. The first 20
# removals meet no fault. The last 20 meet a tenth of the gateways dead and two lying.
version: 1
name: wide-area
seed: 11
lease: 48h
sites:
  - {name: clinic, count: 60, devices: 5, spread: 0.3, uplink: {delay: 25ms, loss: 0.01}}
steps:
  - {at: 20s, do: sample, label: idle}
  - {at: 40s, do: sample, label: removals}
  - {at: 42s, do: remove, on: "clinic[23]?-1", each: 3s}
  - {at: 104s, do: sample, label: faults}
  - {at: 105s, do: kill, on: "clinic1[0-5]-gateway"}
  - {at: 105s, do: lie, on: "clinic1[67]-gateway"}
  - {at: 107s, do: remove, on: "clinic[45]?-1", each: 3s}
duration: 172s
expect: [one-chain, never-lost, cut-off]
