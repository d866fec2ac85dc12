# `--force` left a former quorum open

- **Found by** an independent tester (a model) of these fixes.
- **How it showed.** Two stolen keys were retired with `--force`, and still removed a device. So did two of nine admins, after a growth was run again with `--force`. Neither fault was released.
- **Cause.** The flag only kept a new change from naming quorums to keep open. It closed none that an earlier change had kept, and did nothing to a proposal that it joined.
- **Fix.** A forced step that outgrows or retires a quorum holds the closing. It refuses to join a proposal that keeps one open.
- **Test.** `admin_closing_forced.txtar` and `admin_closing.txtar`.
