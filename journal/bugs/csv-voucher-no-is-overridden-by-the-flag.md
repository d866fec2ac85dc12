# `--voucher` overrode a row that said no

- **Found by** an independent tester (a model) of phones, enrolment and webhooks.
- **How it showed.** With `add --csv FILE --voucher`, a laptop whose cell said `no` became a voucher.
- **Cause.** A row could not tell no from empty.
- **Fix.** It can, and the flag fills in only empty cells.
- **Cost.** None.
- **Test.** `admin_csv_voucher.txtar` in the commands' scripts.
