# The co-op of co-op-rural.yaml under faults. A tenth of the gateways die and two lie. A region is cut off, regains
# one gateway, and then the rest. NATs change address, UDP is blocked, and devices crash while removals go on.
version: 1
name: co-op-rural-faults
seed: 1
lease: 48h
history: {entries: 25000, authority: 20}
sites:
  - {name: town, count: 8, devices: 70, spread: 0.6, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 100000, kbit_down: 100000}}
  - {name: forwarded, count: 20, devices: 70, spread: 0.6, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: dsl, count: 66, devices: 70, spread: 0.6, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: mobile, count: 32, devices: 70, spread: 0.6, uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 8, devices: 70, spread: 0.6, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: walled, count: 6, devices: 70, spread: 0.6, uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
devices:
  - {on: "*-[23]", networks: [imaging]}
traffic:
  - {kind: probes, flows: 2000, every: 1s}
  - {kind: requests, flows: 300, every: 5s, busy: 2}
  - {kind: probes, from: ["dsl*-2", "mobile*-2", "satellite*-2", "walled*-2"], to: "town*-3", every: 500ms}
  - {kind: bulk, from: ["dsl*-3", "mobile*-3"], to: "town*-2", flows: 20, size: 1000000, every: 10s}
steps:
  - {at: 15s, do: kill, on: [vouchers, "!town*", "!forwarded[12]-gateway", "!dsl1?", "!forwarded1?"], pick: 14, for: 150s}
  - {at: 15s, do: lie, on: [town8-gateway, forwarded2-gateway]}
  - {at: 30s, do: remove, on: [laptops, "!*-[23]"], pick: 20, each: 6s, stolen: true, rate: 700, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 2s}]}
  - {at: 45s, do: renumber, on: ["dsl[2-5]?-gateway", "mobile*-gateway"], pick: 12, each: 6s}
  - {at: 50s, do: partition, on: ["dsl1?", "forwarded1?"], from: [all, "!dsl1?", "!forwarded1?", "!town4"], for: 80s}
  - {at: 50s, do: partition, on: town4, from: ["dsl1?", "forwarded1?"], for: 40s}
  - {at: 70s, do: uplink, on: "dsl6?", for: 50s, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, nat: easy, tcp_only: true}}
  - {at: 100s, do: partition, on: [mobile3, dsl7], for: 35s}
random:
  - from: 20s
    until: 150s
    every: 1s
    faults:
      - {do: kill, on: laptops, pick: 5, for: 3s}
      - {do: pause, on: laptops, pick: 5, for: 5s}
duration: 200s
limits: {cut_off: 20s}
expect: [one-chain, never-lost, quorum, members-only, cut-off, resume, tunnels, integrity, limits]
