# `desk --install` took any listener for the desk

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** Another program had the port of a `http://localhost` desk. The command exited 0 and printed the secret link.

**Cause.** It waited for a connection to succeed.

**Fix.** It waits for a desk's own refusal of a request that has no secret.

**Cost.** The failure takes 90 s to show.

**Test.** `TestAnotherProgramIsNotTakenForTheDesk` in `internal/people/cli`, and `TestADeskInOneCommand` for a desk that answers.
