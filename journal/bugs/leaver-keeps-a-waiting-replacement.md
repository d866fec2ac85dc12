# A leaver kept a laptop whose addition waited

- **Found by** an independent tester (a model) of the log.
- **How it showed.** `remove --owner` left out the waiting successor of a removed laptop.
- **Cause.** It looked for inherited owners only among members.
- **Fix.** It follows predecessors that are removed or wait, and reads the delegates' open requests.
- **Cost.** None.
- **Test.** `admin_leaver.txtar` in `internal/people/cli`.
