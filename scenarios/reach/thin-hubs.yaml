# Target: 30 s when the uplinks of all four hubs have shrunk to 256 kbit/s, and three removals follow each other.
version: 1
name: thin-hubs
seed: 1
lease: 48h
sites:
  - {name: clinic, count: 40, devices: 4, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit_up: 1000, kbit_down: 8000, queue: 400ms, nat: easy}}
  - {name: hub, count: 4, devices: 1, tcp_endpoint: 443, uplink: {delay: 15ms}}
  - {name: walled, count: 3, devices: 2, uplink: {delay: 25ms, nat: hard, tcp_only: true, tcp_port: 443}}
steps:
  - {at: 15s, do: uplink, on: "hub*", uplink: {delay: 15ms, kbit: 256, queue: 400ms}}
  - {at: 20s, do: remove, on: [clinic11-2, clinic12-2, clinic13-2], each: 5s, approvals: [{admin: admin1, place: clinic1-1}, {admin: admin2, place: clinic1-1}, {admin: admin3, place: clinic1-1}, {admin: admin4, place: clinic1-1}, {admin: admin5, place: clinic1-1}]}
duration: 70s
limits: {cut_off: 30s}
expect: [cut-off, limits]
