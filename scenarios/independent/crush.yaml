# A hundred devices open every tunnel at once, three times over, while the gateways that hold their
# addresses stand still for seconds at a time or answer through full queues. Laptops stand still
# in the midst of their handshakes, and others are stopped there. No daemon may end by itself.
version: 1
name: crush
seed: 1150333
lease: 48h
sites:
  - {name: town, count: 4, devices: 16, networks: [flat]}
  - {name: ward, count: 2, devices: 12, networks: [flat], uplink: {delay: 30ms, loss: 0.01, nat: easy}}
  - {name: slow, devices: 6, networks: [flat], uplink: {delay: 300ms, kbit: 1500, queue: 1500ms}}
traffic:
  - {kind: pairs, every: 4s}
  - {kind: requests, flows: 20}
steps:
  - {at: 1s, do: steal, on: ["town*-2", "ward*-2"], rate: 100}
  - {at: 8s, do: remove, on: ["town[12]-2", ward1-2]}
  - {at: 20s, do: empty-disk, on: ["town*-1?", "ward*-1?"], for: 1s}
  - {at: 20s, do: restart, on: ["town*-[3-9]", "ward*-[3-9]"]}
  - {at: 26s, do: remove, on: ["town[34]-2", ward2-2]}
  - {at: 44s, do: reboot, on: ["town*-[3-9]", "town*-1?", "ward*-[3-9]"]}
  - {at: 46s, do: power-loss, on: [town4-gateway, ward1-gateway], for: 3s}
  - {at: 47s, do: stop, on: "town*-[34]", for: 1s}
random:
  - {from: 0s, until: 55s, every: 700ms, faults: [{do: pause, on: vouchers, for: 2500ms}]}
  - {from: 0s, until: 55s, every: 200ms, faults: [{do: pause, on: ["town*-[3-9]", "ward*-[3-9]"], for: 700ms}]}
duration: 100s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
