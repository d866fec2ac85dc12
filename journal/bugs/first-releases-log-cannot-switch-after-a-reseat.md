# The first release's log could never switch after a reseat

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** The only voucher was lost and reseated. `set format` was then refused everywhere, even with `--force`.
- **Cause.** The switch bars the WireGuard keys of removed devices, and read them from a history that no device held.
- **Fix.** A log in format 3 or later has barred them already, and reads no history. For an older one, `--force` switches without.
- **Cost.** After such a forced switch, admins could enrol one of those WireGuard keys as a phone.
- **Test.** `TestASwitchNeedsNoHistoryThatIsLost` in `internal/people/cli`.
