# At production timers, two regions of three clinics each lose their way out for
# two and a half minutes, and keep their links to each other. The rest seal two
# removals meanwhile and fall quiet. After the heal, nothing prompts anyone to talk.
version: 1
name: a-long-split
seed: 731313
lease: 48h
sites:
  - {name: town, count: 14, devices: 1}
  - {name: desk, devices: 2}
  - {name: north, count: 3, devices: 3}
  - {name: south, count: 3, devices: 3}
traffic:
  - {kind: probes, from: ["north*", "south*"], every: 250ms}
steps:
  - {at: 1s, do: steal, on: [north1-2, south1-2], rate: 10}
  - {at: 3s, do: partition, on: "north*", for: 150s}
  - {at: 3s, do: partition, on: "south*", for: 150s}
  - at: 10s
    do: remove
    on: [north1-2, south1-2]
    approvals: [{admin: admin1, place: desk-1}, {admin: admin2, place: desk-1}, {admin: admin3, place: desk-1}, {admin: admin4, place: desk-1}, {admin: admin5, place: desk-1}]
duration: 195s
expect: [one-chain, never-lost, members-only, cut-off]
