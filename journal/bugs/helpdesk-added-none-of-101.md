# A helpdesk added nobody once 101 devices waited

- **Found by** a tester (a model), with real daemons.
- **How it showed.** Its `add --waiting` was refused each time.
- **Cause.** The command made one request, which holds 100 devices.
- **Fix.** It makes one for each 100, and halves one that passes 24 KiB. The first fix left that out, and a tester showed it with long rows.
- **Cost.** None.
- **Test.** `enrol_delegate_many.txtar`.
