# An old policy file passed at a device that lacked history

- **Found by** an independent tester (a model) of catching up.
- **How it showed.** A laptop that had caught up by a checkpoint gave back a withdrawn rule.
- **Cause.** The gap drew only a warning.
- **Fix.** `check` and `apply` refuse a file that changes something.
- **Cost.** Run them at a voucher, or pass `--overwrite`.
- **Test.** None in the project yet. The tester's reproduction on real daemons passes.
