# Target: a 4-core server with a live tunnel to each of 9,800 devices holds 300 MiB, and hears them all again 3 s after it restarts.
# Twenty devices are far busier than the rest. A stolen one is removed while they reconnect. It shares a network with the
# server and few others, since a thief sends to all of its networks. The report's "flows" after the restart is the time to serve all.
version: 1
name: records-server
seed: 1
lease: 48h
history: {entries: 25000, authority: 20}
sites:
  - {name: clinic, count: 140, devices: 70, spread: 0.6, networks: [records]}
  - {name: van, devices: 4}
  - {name: server, devices: 2, networks: [records, van], alone: true}
devices:
  - {on: server-1, threads: 4}
traffic:
  - {kind: probes, from: [all, "!server-1"], to: server-1, every: 500ms}
  - {kind: requests, from: "clinic*", to: server-1, flows: 1000, every: 5s, size: 20000}
  - {kind: bulk, from: "clinic*", to: server-1, flows: 20, size: 2000000, every: 2s}
steps:
  - {at: 28s, do: sample, on: server-1, label: peak, peak_mib: 300}
  - {at: 28s, do: remove, on: van-2, stolen: true, rate: 200, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin5, after: 2500ms}]}
  - {at: 30s, do: restart, on: server-1, limits: {flows: 3s, cut_off: 2s}}
  - {at: 60s, do: sample, on: server-1, label: restarted, peak_mib: 300}
duration: 65s
expect: [members-only, cut-off, tunnels, integrity, limits]
