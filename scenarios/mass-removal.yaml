# After ransomware, admins remove 5,000 of 9,800 members in one change, over rural uplinks. Ten of them run, and keep sending.
# The deciding admin signs behind 1 Mbit/s, and about a second later another there decides the removal of a stolen phone.
version: 1
name: mass-removal
seed: 1
lease: 48h
history: {entries: 100, members: 9700}
sites:
  - {name: dsl, count: 9, devices: 6, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, mtu: 1452, nat: easy}}
  - {name: town, devices: 6, tcp_endpoint: 443, uplink: {delay: 10ms, jitter: 3ms, loss: 0.001, kbit_up: 100000, kbit_down: 100000}}
  - {name: forwarded, count: 3, devices: 4, uplink: {delay: 20ms, jitter: 5ms, loss: 0.005, kbit_up: 10000, kbit_down: 50000, queue: 200ms, nat: easy, forward: true}}
  - {name: mobile, count: 4, devices: 4, uplink: {delay: 40ms, jitter: 20ms, loss: 0.02, burst: 100ms, kbit_up: 2000, kbit_down: 10000, queue: 400ms, mtu: 1400, nat: hard}}
  - {name: satellite, count: 2, devices: 4, uplink: {delay: 295ms, jitter: 20ms, loss: 0.01, burst: 200ms, kbit_up: 1000, kbit_down: 10000, queue: 600ms, nat: easy}}
  - {name: walled, devices: 4, uplink: {delay: 25ms, loss: 0.005, kbit_up: 5000, kbit_down: 20000, queue: 200ms, nat: hard, tcp_only: true, tcp_port: 443}}
# In service the theft's admin would share no processor with the other daemons.
devices:
  - {on: dsl2-2, cores: 1}
traffic:
  - {kind: probes, flows: 50, every: 500ms}
steps:
  - {at: 8s, do: sample, label: removals}
  - at: 10s
    do: remove
    on: ["dsl[4-7]-3", "mobile[12]-3", "satellite*-3", town-3, walled-3]
    logged: 4990
    within: 10s
    stolen: true
    rate: 50
    approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 40s}]
  - at: 40s
    do: remove
    on: satellite1-2
    within: 1s
    stolen: true
    rate: 50
    approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin8, place: dsl2-2, after: 12s}]
  - {at: 47s, do: sample, label: decided}
  - {at: 75s, do: approve}
duration: 90s
expect: [one-chain, never-lost, quorum, members-only, cut-off, tunnels]
