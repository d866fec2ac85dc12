# Shows a known issue: two hubs of three withhold a removal that is too long for datagrams, and all their callers turn to the third.
# That hub has 2 Mbit/s, and more callers than it would choose to take. The last of them can take over 30 s.
version: 1
name: two-liars-and-a-list
seed: 9101
lease: 10m
history: {entries: 20, members: 16000}
sites:
  - {name: desk, count: 3, devices: 1, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 3, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms, kbit_up: 2000, queue: 200ms}}
  - {name: van, count: 130, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.01, nat: hard}}
  - {name: yard, devices: 7, networks: [fleet], uplink: {delay: 25ms, nat: easy}}
traffic:
  - {kind: probes, from: "van1?", to: "van2?", every: 1s}
steps:
  - {at: 1s, do: steal, on: "yard-[1-6]", rate: 5}
  - {at: 10s, do: withhold, on: hub1-gateway}
  - {at: 10s, do: lie, on: hub2-gateway}
  - {at: 15s, do: remove, on: yard-1, logged: 600}
  - {at: 17s, do: remove, on: yard-2}
duration: 60s
