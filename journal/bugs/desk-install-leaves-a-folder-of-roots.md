# A desk that was installed with `--acme` never started

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** Without a new `--notify`, `desk --install --acme` waited 90 s and blamed port 443. The service failed every 3 s with "permission denied".

**Cause.** An earlier fix made opening an authority write a folder and a file. `--install` opened it as root, only to check its flags. With `--notify` the daemon's restart took the files over, which hid that from the test.

**Fix.** `--install` checks the flags and opens nothing. Its other writes are the hook's file, which that restart follows, and the invitation, which it makes as the owner.

**Failed attempt.** Checking the flags first of all refused `--new-browser` at a desk that runs, which needs no certificate.

**Cost.** None.

**Test.** The last step of `TestADeskInOneCommand` in `e2e`.
