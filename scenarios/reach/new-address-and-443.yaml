# Target: the flows of a site that gets a new address and only TCP port 443, at once, are silent for 3 s at most.
# Two of six hubs offer that port. Round trips are 100 ms.
version: 1
name: new-address-and-443
seed: 5
lease: 48h
sites:
  - {name: town, count: 4, devices: 1, uplink: &open {delay: 25ms}}
  - {name: hub, count: 2, devices: 1, tcp_endpoint: 443, uplink: *open}
  - {name: records, devices: 4, networks: [care], uplink: &nat {delay: 25ms, nat: easy}}
  - {name: clinic, count: 3, devices: 7, networks: [care], uplink: *nat}
traffic:
  - {kind: probes, from: "clinic*", to: records}
  - {kind: probes, from: records, to: "clinic*"}
steps:
  - {at: 15s, on: "clinic*-gateway", each: 3s, do: uplink, uplink: {delay: 25ms, nat: easy, tcp_only: true, tcp_port: 443}}
  - {at: 15s, on: "clinic*-gateway", each: 3s, do: renumber}
duration: 48s
limits: {flows: 3s}
expect: [limits]
