# An emptied voucher got no log from the admins' keys

- **Found by** an independent tester (a model) of backups and restores.
- **How it showed.** A sole voucher's database was put aside, with no other device on. Every signing command failed with `no-log`, though each key [kept a checkpoint](site-restored-whole-has-no-way-back.md).
- **Cause.** The tool read the device's log before it offered its own.
- **Fix.** A restored device with no log counts as behind.
- **Test.** The script `site_restored`.
