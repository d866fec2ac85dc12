# A restored voucher gave a short history with no warning

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** At a restored voucher with no uplink, `export --history`, `log --csv` and `log verify` lacked a removal, and said nothing. A plain `export` also replaced a history file of the same name.

**Cause.** Only the check on an older file read whether the device was restored.

**Fix.** All three warn until the device has caught up. A plain export refuses to replace a history.

**Cost.** `log` also asks for the status, and `export` reads the file that it replaces.

**Test.** `export_restored.txtar`.
