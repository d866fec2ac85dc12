# Admins race from the two sides of a partition.
# Five admins enrol a device on one side, and four enrol another on the other
# side, at the same position. One wins, and the other lands after the heal.
version: 1
name: race
seed: 1
sites:
  - {name: east, count: 5, devices: 8, spread: 0.5}
  - {name: west, count: 2, devices: 8}
devices:
  - {on: [east1-3, west1-3], joining: true}
traffic:
  - {kind: probes}
  - {kind: requests, flows: 10}
steps:
  - {at: 2s, do: partition, on: "west*", for: 8s}
  - at: 3s
    do: add
    on: east1-3
    approvals:
      - {admin: admin1, place: east1-1}
      - {admin: admin2, place: east2-1}
      - {admin: admin3, place: east3-1}
      - {admin: admin4, place: east4-1}
      - {admin: admin5, place: east5-1}
  - at: 3s
    do: add
    on: west1-3
    approvals:
      - {admin: admin6, place: west1-1}
      - {admin: admin7, place: west1-2}
      - {admin: admin8, place: west2-1}
      - {admin: admin9, place: west2-2}
  - at: 25s
    do: approve
    approvals:
      - {admin: admin6, place: west1-1}
      - {admin: admin7, place: west1-2, after: 500ms}
      - {admin: admin8, place: west2-1, after: 1s}
      - {admin: admin9, place: west2-2, after: 1500ms}
      - {admin: admin1, place: east1-1, after: 2s}
duration: 38s
expect: [one-chain, never-lost, quorum, members-only, tunnels]
