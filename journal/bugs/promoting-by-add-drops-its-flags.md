# `add --voucher` of a member dropped its other flags

- **Found by** a developer (a model), by reading.
- **How it showed.** `add REQUEST --voucher --network b` made the member a voucher, exited 0 and left it out of `b`. So too with `--tag`, `--name`, `--expires` and a row's routes.
- **Cause.** Such a row is a promotion, and the member that it described was thrown away.
- **Fix.** It is refused if it asks for anything that the member lacks. `--network` is required, so naming one that the member has still works.
- **Cost.** A script that relied on the flags being ignored must use `voucher add`.
- **Test.** `admin_csv_voucher.txtar` in the commands' scripts.
