# `join` refused common host names

- **Found by** a model that followed the guides.
- **How it showed.** `--name "$(hostname)"` failed for `DESKTOP-AB12CD` and for `pc1.clinic.example.org`.
- **Fix.** `join` and `init` drop a name's capitals and its domain, and print the name that results.
- **Test.** `join_names.txtar` in `internal/people/cli`.
