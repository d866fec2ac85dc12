# Three gateways are stolen and removed while their clinics' laptops, and two other gateways, are off or
# asleep. Those come back on leases that still run. The thief answers from the same LAN, and grants every
# lease, long before an honest voucher can answer over the uplink.
version: 1
name: first-word
seed: 1640303
lease: 48h
sites:
  - {name: town, count: 13, devices: 2, networks: [flat], uplink: {delay: 10ms}}
  - {name: ward, count: 2, devices: 6, networks: [flat], uplink: {delay: 100ms, nat: easy}}
  - {name: hill, devices: 6, networks: [flat], uplink: {delay: 300ms, nat: hard}}
traffic:
  - {kind: probes, every: 200ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: &thieves ["ward*-gateway", hill-gateway], rate: 400}
  - {at: 8s, do: save-disk, on: all}
  - {at: 9s, do: lie, on: *thieves}
  - {at: 10s, do: suspend, on: ["ward*-1", hill-1, town9-gateway], by: 10h, for: 18s}
  - {at: 10s, do: stop, on: ["ward*-2", hill-2], for: 24s}
  - {at: 10s, do: power-loss, on: ["ward*-[34]", "hill-[34]", town10-gateway], for: 30s}
  - {at: 10s, do: kill, on: ["ward*-5", hill-5], for: 36s}
  - {at: 13s, do: remove, on: *thieves, args: [--stolen]}
  - {at: 54s, do: old-disk, on: ["ward*-[1-5]", "hill-[1-5]", town8-gateway], for: 1s}
duration: 90s
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels]
