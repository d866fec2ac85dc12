# Ninety removals in half a minute, thieves among them. Laptops lose power while their
# syncs are held, and come back with only the thieves in reach, so their disks are all
# that they know. Gateways lose power with a batch unsent, or start to lie. New devices
# are admitted in the midst, past gateways that forge checkpoints or die.
version: 1
name: mid-burst
seed: 1050222
lease: 48h
history: {entries: 400, authority: 3}
sites:
  - {name: town, count: 7, devices: 2}
  - {name: ward, count: 3, devices: 20, uplink: {delay: 20ms, loss: 0.01, kbit: 8000, queue: 200ms, nat: easy}}
  - {name: stock, devices: 72, no_gateway: true}
devices:
  - {on: stock, off: true}
  - {on: "ward*-1[789]", joining: true}
traffic:
  - {kind: probes, from: ["town*", "ward*"], every: 200ms}
  - {kind: bulk, from: "ward*-9", to: "ward*-10", flows: 3, size: 500000}
steps:
  - {at: 1s, do: steal, on: "ward*-1[1-6]", rate: 60}
  - {at: 5s, do: remove, on: stock, each: 400ms}
  - {at: 9s, do: remove, on: "ward1-1[1-6]", each: 3s}
  - {at: 10s, do: remove, on: "ward2-1[1-6]", each: 3s}
  - {at: 11s, do: remove, on: "ward3-1[1-6]", each: 3s}
  - {at: 12s, do: forge, on: ward1-gateway, for: 30s}
  - {at: 13s, do: add, on: joining, each: 2s}
  - {at: 16300ms, do: power-loss, on: "ward*-[12]", for: 2s}
  - {at: 17s, do: partition, on: "ward*-[12]", from: [all, "!ward*-[12]", "!ward*-1[1-6]"], for: 30s}
  - {at: 20700ms, do: power-loss, on: ["ward*-[34]", ward2-gateway], for: 2s}
  - {at: 21500ms, do: partition, on: "ward*-[34]", from: [all, "!ward*-[34]", "!ward*-1[1-6]"], for: 26s}
  - {at: 22s, do: lie, on: ward3-gateway, for: 20s}
  - {at: 26100ms, do: power-loss, on: "ward*-[56]", for: 2s}
  - {at: 27s, do: partition, on: "ward*-[56]", from: [all, "!ward*-[56]", "!ward*-1[1-6]"], for: 20s}
  - {at: 29s, do: kill, on: ward2-gateway, for: 20s}
  - {at: 50s, do: approve}
  - {at: 57s, do: approve}
random:
  - {from: 7s, until: 40s, every: 500ms, faults: [{do: power-loss, on: ["ward*-[78]", "ward*-1[78]"], for: 500ms}]}
  - {from: 7s, until: 40s, every: 5s, faults: [{do: power-loss, on: "town[4-7]-gateway", for: 1s}]}
duration: 105s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
