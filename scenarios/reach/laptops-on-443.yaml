# Target: an idle laptop that is left only TCP port 443 hears of a removal within 15 s.
# Ten laptops settle on open networks. Three of 40 gateways offer that port.
version: 1
name: laptops-on-443
seed: 1
lease: 48h
sites:
  - {name: town, count: 37, devices: 1, uplink: &open {delay: 25ms, loss: 0.01}}
  - {name: hub, count: 3, devices: 1, tcp_endpoint: 443, uplink: *open}
  - {name: spare, devices: 2, no_gateway: true, uplink: *open}
  - {name: hotel, count: 10, devices: 1, no_gateway: true, uplink: {delay: 25ms, loss: 0.01, nat: easy}}
steps:
  - {at: 12s, do: uplink, on: "hotel*", uplink: {delay: 25ms, loss: 0.01, nat: easy, tcp_only: true, tcp_port: 443}}
  - {at: 13s, do: remove, on: spare, each: 4s}
duration: 36s
limits: {cut_off: 15s}
expect: [cut-off, limits]
