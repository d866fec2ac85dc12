# lone-churn.yaml in a log of over 15,000 members, where callers take turns and hubs let them rest.
version: 1
name: large-churn
seed: 730469
lease: 60s
history: {entries: 30, members: 16000}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: hub, count: 7, devices: 1, tcp_endpoint: 443, uplink: {delay: 10ms}}
  - {name: van, count: 12, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 30ms, loss: 0.02, nat: easy}}
  - {name: hotel, count: 4, devices: 1, no_gateway: true, networks: [fleet], uplink: {delay: 20ms, nat: hard, tcp_only: true, tcp_port: 443}}
  - {name: yard, devices: 9, networks: [fleet], uplink: {delay: 25ms, nat: easy}}
traffic:
  - {kind: probes, from: ["van*", "hotel*"], to: ["van*", "hotel*"], every: 250ms}
  - {kind: requests, from: "van*", to: "van*", flows: 6}
steps:
  - {at: 1s, do: steal, on: "yard-*", rate: 25}
  - {at: 5s, do: lie, on: hub1-gateway, for: 105s}
  - {at: 5s, do: stall, on: hub2-gateway, for: 105s}
  - {at: 10s, do: remove, on: "yard-[1-4]", each: 9s}
  - {at: 50s, do: remove, on: yard-5, logged: 280}
  - {at: 52s, do: remove, on: "yard-[678]", each: 9s}
random:
  - from: 3s
    until: 80s
    every: 1s
    faults:
      - {do: kill, on: ["van*", "hotel*"], for: 3s}
      - {do: suspend, on: ["van*", "hotel*"], by: 10m, for: 6s}
      - {do: old-disk, on: ["van*", "hotel*"], for: 1s}
      - {do: empty-disk, on: ["van*", "hotel*"], for: 1s}
      - {do: move, on: "van*"}
      - {do: partition, on: ["van*", "hotel*"], for: 8s}
  - from: 3s
    until: 80s
    every: 8s
    faults:
      - {do: kill, on: "hub[3-7]-gateway", for: 5s}
      - {do: pause, on: "hub[3-7]-gateway", for: 6s}
      - {do: old-disk, on: "hub[3-7]-gateway", for: 1s}
duration: 145s
expect: [one-chain, never-lost, members-only, cut-off, resume, tunnels]
