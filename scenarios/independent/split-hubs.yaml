# No hub reaches another, so only the clinics join them, while entries keep coming. Orders are signed at a lone laptop,
# at a dark clinic and at a hub. They must reach the lone laptops of every hub, one of which withholds.
version: 1
name: split-hubs
seed: 720631
lease: 48h
history: {entries: 20, members: 700}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 5, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 12, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.01, nat: hard}}
  - {name: hotel, count: 4, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: ward, devices: 8, uplink: {delay: 25ms, nat: easy}}
traffic:
  - {kind: probes, from: ward, every: 500ms}
steps:
  - {at: 1s, do: steal, on: "ward-[1234]", rate: 20}
  - {at: 8s, do: partition, on: hub1, from: [hub2, hub3, hub4, hub5], for: 112s}
  - {at: 8s, do: partition, on: hub2, from: [hub3, hub4, hub5], for: 112s}
  - {at: 8s, do: partition, on: hub3, from: [hub4, hub5], for: 112s}
  - {at: 8s, do: partition, on: hub4, from: hub5, for: 112s}
  - {at: 8s, do: withhold, on: hub5-gateway, for: 112s}
  - {at: 10s, do: partition, on: ward, for: 20s}
  - {at: 12s, do: remove, on: ward-1, logged: 600, approvals: [{admin: admin5, place: ward-7}, {admin: admin6, place: ward-7}, {admin: admin7, place: ward-7}, {admin: admin8, place: ward-7}, {admin: admin9, place: ward-7}]}
  - {at: 45s, do: change, args: [rotate]}
  - {at: 50s, do: change, args: [edit, van3-1, --tag, a]}
  - {at: 50s, do: partition, on: van1, for: 10s}
  - {at: 51s, do: remove, on: ward-2, approvals: [{admin: admin5, place: van1-1}, {admin: admin6, place: van1-1}, {admin: admin7, place: van1-1}, {admin: admin8, place: van1-1}, {admin: admin9, place: van1-1}]}
  - {at: 57s, do: power-loss, on: van1, for: 1s}
  - {at: 80s, do: remove, on: ward-3, approvals: [{admin: admin5, place: hub2-gateway}, {admin: admin6, place: hub2-gateway}, {admin: admin7, place: hub2-gateway}, {admin: admin8, place: hub2-gateway}, {admin: admin9, place: hub2-gateway}]}
  - {at: 125s, do: approve}
  - {at: 132s, do: approve}
duration: 150s
expect: [one-chain, never-lost, members-only, cut-off]
