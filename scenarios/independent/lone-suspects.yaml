# Lone laptops, which are light, must obey a suspension, its release and a freeze, though their one link may be to a liar.
version: 1
name: lone-suspects
seed: 720743
lease: 48h
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 4, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 18, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.01, nat: easy}}
  - {name: hotel, count: 4, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
traffic:
  - {kind: probes, from: ["van?", "hotel*"], every: 500ms}
steps:
  - {at: 1s, do: change, args: [edit, van17-1, van18-1, --tag, phone]}
  - {at: 4s, do: change, args: [set, quarantine, "1", --tag, phone]}
  - {at: 6s, do: steal, on: [van17, van18], rate: 40}
  - {at: 7s, do: save-disk, on: [van1, van2, hotel1]}
  - {at: 20s, do: withhold, on: [hub1-gateway, hub2-gateway], for: 140s}
  - {at: 22s, do: remove, on: van17, label: alarm, approvals: [{admin: admin1}]}
  - {at: 58s, do: command, admin: admin1, on: desk1-1, args: [reject, $alarm]}
  - {at: 59s, do: remove, on: van18, approvals: [{admin: admin2}, {admin: admin3, after: 36s}, {admin: admin4, after: 36s}, {admin: admin5, after: 36s}, {admin: admin6, after: 36s}]}
  - {at: 64s, do: old-disk, on: [van1, van2, hotel1], for: 1s}
  - {at: 120s, do: double-sign, admin: admin9, on: [desk1-1, desk2-1]}
  - {at: 155s, do: command, on: desk1-1, admin: admin1, args: [thaw, admin9]}
  - {at: 158s, do: approve, approvals: [{admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5}]}
duration: 185s
expect: [one-chain, members-only, cut-off, quarantine, freeze]
