# Devices miss a removal because they are asleep, off, or about to get an old
# disk. They come back, with leases that still run, beside the thief and behind a
# gateway that lies, withholds or is dead.
version: 1
name: sleepers
seed: 730202
lease: 48h
history: {entries: 60}
sites:
  - {name: town, count: 5, devices: 2}
  - {name: ward, count: 4, devices: 7}
devices:
  - {on: "ward*-5", no_battery: true}
traffic:
  - {kind: probes, every: 200ms}
  - {kind: requests, flows: 8}
steps:
  - {at: 1s, do: steal, on: "ward*-6", rate: 120}
  - {at: 2s, do: save-disk, on: "ward*-3"}
  - {at: 6s, do: lie, on: ward1-gateway}
  - {at: 6s, do: withhold, on: ward2-gateway}
  - {at: 6s, do: kill, on: ward3-gateway, for: 24s}
  - {at: 7s, do: suspend, on: "ward*-1", by: 10h, for: 15s}
  - {at: 7s, do: suspend, on: "ward*-2", by: 100h, for: 17s}
  - {at: 7s, do: stop, on: "ward*-4", for: 19s}
  - {at: 7s, do: power-loss, on: "ward*-5", for: 21s}
  - {at: 9s, do: remove, on: "ward*-6"}
  - {at: 32s, do: old-disk, on: "ward*-3", for: 1s}
  - {at: 36s, do: old-disk, on: ward4-gateway, for: 1s}
  - {at: 40s, do: restart, on: "ward*-[1-5]"}
duration: 75s
expect: [one-chain, never-lost, members-only, cut-off, resume, tunnels]
