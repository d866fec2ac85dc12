# A reseat seats vouchers that cannot read the log

- **Found by** an independent tester (a model) of the log and its tools, by reading.
- **How it showed.** After a switch to format 3 and the loss of the voucher, `reseat` to a device of the second release was saved without a word. That device cannot read the reseat, so it cannot seal it until it is upgraded.
- **Cause.** Such a device answers a roll call as before. `voucher add` also asks for receipts of the format, and `reseat` does not.
- **Fix.** None yet. Two were ruled out by reading, and not run. Receipts are gathered by vouchers, so with those gone the check of `voucher add` would refuse every reseat to another device. `Level` fails for a healthy device whose summary was cut to fit. Either would block the only way out of a stopped log. A fix needs a roll call that says how far each device has read.
- **Cost.** Until then, check `qmesh status` on each new voucher first.
- **Test.** `known-reseat.txtar` in `internal/people/cli/testdata`, which passes while the bug shows.
