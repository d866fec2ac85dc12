# Target: one fault at the deciding signature delays a busy device by 2 s at most, and an idle one by 15 s.
# A site is left only TCP port 443, which three gateways offer, 0.1 s before each of 20 removals.
# Round trips are 100 ms, with 2% loss.
version: 1
name: only-443-left
seed: 1
lease: 48h
sites:
  - {name: desk, devices: 3, networks: [busy], uplink: &open {delay: 25ms, loss: 0.01}}
  - {name: thieves, devices: 21, networks: [busy], uplink: *open}
  - {name: town, count: 7, devices: 1, uplink: *open}
  - {name: hub, count: 3, devices: 1, tcp_endpoint: 443, uplink: *open}
  - {name: busy, count: 15, devices: 3, networks: [busy], uplink: &nat {delay: 25ms, loss: 0.01, nat: easy}}
  - {name: idle, count: 5, devices: 3, uplink: *nat}
traffic:
  - {kind: probes, from: "busy*", to: desk, every: 200ms}
steps:
  - {at: 8s, do: remove, on: [thieves, "!vouchers"], each: 1500ms, stolen: true, rate: 200, approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 1s}]}
  - {at: 8.9s, on: ["busy*-gateway", "idle*-gateway"], each: 1500ms, do: uplink, uplink: {delay: 25ms, loss: 0.01, nat: easy, tcp_only: true, tcp_port: 443}}
duration: 55s
limits: {cut_off: 15s, busy_cut_off: 2s}
expect: [cut-off, members-only, limits]
