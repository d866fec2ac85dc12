# Links idle until they carry only beats. Then sites miss a removal and all its repeats,
# in outages too short to end a link or just long enough, so only a digest can repair it.
# Meanwhile gateways restart, move and stand still, and NATs close. Then it all happens again.
version: 1
name: quiet-links
seed: 1050111
lease: 48h
sites:
  - {name: town, count: 9, devices: 2, uplink: {delay: 10ms}}
  - {name: ward, count: 6, devices: 6, uplink: {delay: 30ms, loss: 0.02, burst: 150ms, nat: easy, nat_timeout: 20s}}
  - {name: hill, count: 2, devices: 6, uplink: {delay: 300ms, jitter: 50ms, loss: 0.03, nat: hard, nat_timeout: 20s}}
  - {name: wall, devices: 6, uplink: {delay: 30ms, tcp_only: true, nat: hard}}
  - {name: home, count: 4, devices: 1, no_gateway: true, networks: [ward1], uplink: {delay: 40ms, nat: hard, nat_timeout: 20s}}
traffic:
  - {kind: probes, every: 250ms}
  - {kind: requests, flows: 10}
steps:
  - {at: 1s, do: steal, on: ["ward*-[45]", "hill*-[45]", "wall-[45]"], rate: 30}
  - {at: 34s, do: partition, on: ward1, for: 12s}
  - {at: 34s, do: partition, on: [ward2, hill1], from: [all, "!ward2", "!hill1"], for: 24s}
  - {at: 34s, do: partition, on: [all, "!ward3"], one_way: true, for: 33s}
  - {at: 34s, do: partition, on: [ward4, wall], for: 37s}
  - {at: 34s, do: partition, on: [all, "!ward5", "!home*"], one_way: true, for: 13s}
  - {at: 34s, do: pause, on: ward6, for: 31s}
  - {at: 35s, do: remove, on: ["ward*-4", "hill*-4", wall-4]}
  - {at: 40s, do: withhold, on: [ward1-gateway, ward5-gateway], for: 80s}
  - {at: 42s, do: power-loss, on: ["town[456]-gateway"], for: 1s}
  - {at: 44s, do: move, on: [ward2-gateway, town7-gateway, home1-1]}
  - {at: 50s, do: kill, on: hill1-gateway, for: 45s}
  - {at: 96s, do: partition, on: [all, "!ward1", "!hill2"], one_way: true, for: 14s}
  - {at: 96s, do: partition, on: ["ward[23]-[23]"], for: 13s}
  - {at: 96s, do: partition, on: [wall, ward6], for: 15s}
  - {at: 96s, do: suspend, on: "ward4-[123]", by: 20m, for: 14s}
  - {at: 97s, do: remove, on: ["ward*-5", "hill*-5", wall-5]}
  - {at: 101s, do: restart, on: "town[4-9]-gateway"}
  - {at: 108s, do: pause, on: "town[89]-gateway", for: 15s}
duration: 150s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity]
