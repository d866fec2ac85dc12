# An emptied voucher got no log from the admins' keys

- **Found by** an independent tester (a model) of backups and restores.
- **How it showed.** A sole voucher's database was put aside, with no other device on. Every signing command failed with `no-log`, though each key [kept a checkpoint](site-restored-whole-has-no-way-back.md).
- **Cause.** The tool read the device's log before it offered its own.
- **Fix.** A restored device with no log counts as behind.
- **A second cause** made the test fail once under load. A key that saw an entry accepted as it answered a challenge noted that in its record, and kept no copy. It now keeps one there too.
- **Still open,** by reading: dismissing a report can also note the head with no copy.
- **Test.** The script `site_restored`, and `TestAKeyKeepsTheLogThatItSeesAsItAttends` in `cli`.
