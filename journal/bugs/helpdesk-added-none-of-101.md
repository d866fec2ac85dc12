# A helpdesk added nobody once 101 devices waited

- **Found by** a tester (a model), with real daemons.
- **How it showed.** Its `add --waiting` was refused each time.
- **Cause.** The command made one request, which holds 100 devices.
- **Fix.** It makes one for each 100.
- **Cost.** None.
- **Test.** `enrol_delegate_many.txtar`.
