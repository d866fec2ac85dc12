# Target: a clinic of 110 with no gateway starts behind 1 Mbit/s in 250 KB.
version: 1
name: thin-site-starts
seed: 1
lease: 48h
history: {entries: 500}
sites:
  - {name: hub, count: 28, devices: 2, uplink: {delay: 15ms, loss: 0.002}}
  - {name: thin, devices: 110, no_gateway: true, uplink: {delay: 25ms, jitter: 10ms, loss: 0.01, kbit: 1000, queue: 400ms, nat: easy}}
devices:
  - {on: [thin, "!thin-1"], off: true}
steps:
  - {at: 4s, do: sample, on: thin-1, label: starting, uplink_kb: 250}
  - {at: 5s, do: start, on: [thin, "!thin-1"]}
  - {at: 40s, do: sample, on: thin-1, label: started}
duration: 42s
expect: [limits]
