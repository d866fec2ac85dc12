# Target: one fault at the deciding signature delays a busy device by 2 s at most, and an idle one by 15 s.
# A gateway dies, stands still or starts to lie 0.1 s before each of 21 removals. Round trips are 100 ms, with 2% loss.
version: 1
name: gateway-faults
seed: 1
lease: 48h
sites:
  - {name: desk, devices: 3, networks: [busy], uplink: &open {delay: 25ms, loss: 0.01}}
  - {name: thieves, devices: 22, networks: [busy], uplink: *open}
  - {name: town, count: 6, devices: 4, networks: [busy], uplink: *open}
  - {name: dsl, count: 5, devices: 4, networks: [busy], uplink: {delay: 25ms, loss: 0.01, nat: easy, forward: true}}
  - {name: mobile, count: 5, devices: 4, networks: [busy], uplink: {delay: 25ms, loss: 0.01, nat: hard}}
  - {name: idle, count: 4, devices: 4, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
traffic:
  - {kind: probes, from: [all, "!idle*", "!thieves"], to: [all, "!thieves"], every: 200ms}
steps:
  - {at: 8s, do: remove, on: [thieves, "!vouchers"], each: 2s, stolen: true, rate: 200, approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1, after: 1s}]}
  - {at: 8.9s, do: kill, on: ["town[12]-gateway", "dsl[12]-gateway", "mobile[12]-gateway", idle1-gateway], each: 6s, for: 5s}
  - {at: 10.9s, do: pause, on: [desk-gateway, "town[34]-gateway", "dsl[34]-gateway", mobile3-gateway, idle2-gateway], each: 6s, for: 5s}
  - {at: 12.9s, do: lie, on: ["town[56]-gateway", dsl5-gateway, "mobile[45]-gateway", "idle[34]-gateway"], each: 6s, for: 5s}
duration: 66s
limits: {cut_off: 15s, busy_cut_off: 2s}
expect: [cut-off, members-only, limits]
