# The whole co-op on rural uplinks, for many machines: 140 uneven sites and 9,800 daemons. One gateway in five
# can be reached from outside, and eight offer port 443. Two devices of each site share an imaging network.
version: 1
name: co-op-rural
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
  - {at: 20s, do: sample, label: quiet}
  - {at: 40s, do: sample, label: removals}
  - {at: 46s, do: remove, on: [laptops, "!*-[23]"], pick: 20, each: 4s, stolen: true, rate: 700, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 2s}]}
  - {at: 132s, do: sample, label: after}
duration: 145s
limits: {cut_off: 15s, busy_cut_off: 2s}
expect: [one-chain, never-lost, quorum, members-only, cut-off, tunnels, integrity, limits]
