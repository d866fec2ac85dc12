# As long-absence, and then the two gateways must hold a whole history that
# verifies. Their lossy links carry some 35 old entries a second.
version: 1
name: whole-history
seed: 731212
lease: 30s
history: {entries: 5200, authority: 25}
sites:
  - {name: town, count: 7, devices: 3}
  - {name: far, count: 2, devices: 6, uplink: {delay: 120ms, loss: 0.01, kbit: 2000, queue: 400ms, nat: easy}}
devices:
  - {on: ["far*-gateway", "far*-[123]"], behind: 5000, off: true}
traffic:
  - {kind: pairs, every: 400ms}
  - {kind: requests, flows: 6}
steps:
  - {at: 1s, do: steal, on: "far*-5", rate: 60}
  - {at: 3s, do: remove, on: "far*-5"}
  - {at: 10s, do: start, on: behind}
  - {at: 10s, do: withhold, on: town4-gateway, for: 30s}
  - {at: 11s, do: kill, on: "far*-1", for: 300ms}
  - {at: 11500ms, do: power-loss, on: [far1-gateway, "far*-2"], for: 500ms}
  - {at: 12s, do: partition, on: far2, for: 4s}
  - {at: 13s, do: remove, on: "town[4567]-2", each: 3s}
  - {at: 14s, do: suspend, on: "far*-3", by: 500h, for: 3s}
  - {at: 18s, do: power-loss, on: far2-gateway, for: 500ms}
  - {at: 20s, do: bad-input, on: "town[56]-1"}
  - {at: 235s, do: command, on: "far*-gateway", args: [log, verify]}
duration: 240s
expect: [one-chain, never-lost, refusals, members-only, cut-off, resume, tunnels]
