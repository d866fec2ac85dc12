# Forty vouchers, and a lease long enough that they confirm about once a
# minute. Eleven are dead, deaf or mute when that round comes. Five others are cut off, two of
# them lying, and their laptops sleep until the lease has seconds left. Connected sites
# must keep their leases fresh, though their gateways die or say to wait between calls.
# The run must outlast 8% of the lease, or a device that never renewed would pass.
version: 1
name: bare-quorum
seed: 1050333
lease: 41m
sites:
  - {name: desk, count: 3, devices: 2}
  - {name: town, count: 28, devices: 1, uplink: {delay: 15ms, loss: 0.01}}
  - {name: ward, count: 4, devices: 6, uplink: {delay: 30ms, loss: 0.02, nat: easy, nat_timeout: 20s}}
  - {name: dark, count: 5, devices: 3, networks: [dark]}
traffic:
  - {kind: pairs, from: ["dark*", "ward*"], every: 500ms}
  - {kind: probes, from: ["town*", "desk*"], every: 250ms}
  - {kind: requests, from: "ward*", flows: 8}
steps:
  - {at: 1s, do: steal, on: [dark3-2, "ward*-5"], rate: 40}
  - {at: 2s, do: lie, on: "dark[12]-gateway", for: 120s}
  - {at: 20s, do: partition, on: "dark*", for: 100s}
  - {at: 24s, do: remove, on: [dark3-2, "ward[12]-5"]}
  - {at: 70s, do: kill, on: ward1-gateway, for: 60s}
  - {at: 70s, do: stall, on: ward2-gateway, for: 60s}
  # The skipped time must pass for the honest gateways too, or the ages in their grants are false.
  - {at: 75s, do: suspend, on: ["dark*-1", "dark[345]-gateway"], by: 2385s, for: 1s}
  - {at: 80s, do: power-loss, on: "town[1-3]-gateway", for: 50s}
  - {at: 80s, do: pause, on: "town[45]-gateway", for: 50s}
  - {at: 80s, do: partition, on: "town[67]", one_way: true, for: 50s}
  - {at: 80s, do: partition, on: [all, "!town[89]"], one_way: true, for: 50s}
  - {at: 85s, do: suspend, on: "ward*-1", by: 30m, for: 12s}
  - {at: 85s, do: suspend, on: "ward*-2", by: 2h, for: 12s}
  - {at: 88s, do: remove, on: "ward[34]-5"}
  - {at: 118s, do: command, on: ["desk*", "ward*-[1-4]", "town1?"], args: [status, --json]}
  - {at: 165s, do: command, on: &honest [all, "!dark3-2", "!ward*-5"], args: [status, --json]}
  - {at: 200s, do: command, on: *honest, args: [status, --json]}
  - {at: 225s, do: command, on: *honest, args: [status, --json]}
duration: 230s
expect: [one-chain, never-lost, quorum, members-only, cut-off, lapse, resume, tunnels, integrity]
