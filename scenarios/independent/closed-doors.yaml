# Rules, tags and networks change under open flows. Two members ignore every change
# and keep sending. The devices that they send to sleep through a change, lose
# power just after it, or go back to a disk from before it.
version: 1
name: closed-doors
seed: 950444
lease: 48h
sites:
  - {name: town, count: 6, devices: 2}
  - {name: ward, devices: 10}
  - {name: lab, devices: 4}
traffic:
  - {kind: pairs, from: [ward, "!ward-gateway"], every: 250ms}
  - {kind: probes, from: "lab-[123]", to: "ward-[123]", across: true, flows: 9}
  - {kind: requests, from: "ward-[4567]", to: "ward-[123]", flows: 8}
  - {kind: probes, from: "town*", every: 200ms}
  - {kind: bulk, from: "town*", flows: 2, size: 500000}
steps:
  - {at: 1s, do: steal, on: "ward-[89]", rate: 200}
  - {at: 2s, do: save-disk, on: ward}
  - {at: 4s, do: change, args: [edit, --tag, archive], on: "ward-[123]"}
  - {at: 8s, do: change, args: [edit, --tag, nurse], on: "ward-[4568]"}
  - {at: 11s, do: suspend, on: ward-1, by: 2h, for: 9s}
  - {at: 13s, do: change, args: [rules, add, ward, "tag:nurse -> tag:archive udp/7", "device:ward-4 -> tag:archive tcp/9", "network:lab -> device:ward-3 udp/5-7"]}
  - {at: 14s, do: power-loss, on: [ward-2, ward-5], for: 4s}
  - {at: 22s, do: old-disk, on: [ward-3, ward-6], for: 1s}
  - {at: 28s, do: withhold, on: ward-gateway, for: 20s}
  - {at: 29s, do: stop, on: ward-2, for: 16s}
  - {at: 30s, do: change, args: [edit, --untag, nurse], on: "ward-[58]"}
  - {at: 36s, do: change, args: [edit, --leave, ward, --join, lab], on: ward-9}
  - {at: 50s, do: old-disk, on: [ward-1, ward-gateway], for: 1s}
  - {at: 58s, do: change, args: [rules, clear, ward]}
  - {at: 66s, do: empty-disk, on: ward-3, for: 1s}
random:
  - {from: 3s, until: 60s, every: 3s, faults: [{do: power-loss, on: "town[1-4]-gateway", for: 1s}]}
duration: 100s
expect: [one-chain, never-lost, quorum, members-only, resume, tunnels, integrity]
