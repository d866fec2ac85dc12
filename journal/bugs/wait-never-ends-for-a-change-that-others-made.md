# `--wait` never ended for a change that others had made

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** Two other admins logged the same edit. `pending` was empty, and the first command exited with 3 each time.

**Cause.** The command went by its key's own list, which keeps whatever that key has approved.

**Fix.** A change that the log has done, and that `pending` does not list, is `accepted`.

**Cost.** One more reading of the queue, only when the log seems to have done the change.

**Test.** `TestAChangeThatOthersMadeWaitsNoLongerForItsOwnKey` in `internal/people/outcome`.
