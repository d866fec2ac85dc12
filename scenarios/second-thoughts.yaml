# Steps that refer to earlier changes. Two admins propose a tag and five others pass it over.
# A removal gets three signatures, and its last two later, by name.
version: 1
seed: 3
sites:
  - {name: clinic, count: 4, devices: 3}
steps:
  - {at: 1s, do: change, args: [edit, --tag, spare], on: clinic4-1, label: tag, approvals: [{admin: admin8}, {admin: admin9}]}
  - {at: 2s, do: command, on: clinic1-1, admin: admin1, args: [reject, $tag]}
  - {at: 2s, do: command, on: clinic1-1, admin: admin2, args: [reject, $tag]}
  - {at: 2s, do: command, on: clinic1-1, admin: admin3, args: [reject, $tag]}
  - {at: 2s, do: command, on: clinic1-1, admin: admin4, args: [reject, $tag]}
  - {at: 2s, do: command, on: clinic1-1, admin: admin5, args: [reject, $tag]}
  - {at: 4s, do: remove, on: clinic4-2, label: phone, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}]}
  - {at: 6s, do: approve, args: [$phone], approvals: [{admin: admin4}, {admin: admin5}]}
limits: {cut_off: 2s}
expect: [quorum, cut-off, limits]
