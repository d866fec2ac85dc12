# A sync that had lost its memory removed a starter's laptop

- **Found by** an independent tester (a model).
- **How it showed.** Her account was still disabled, ahead of her first day. The memory was lost, and the next scheduled run removed the laptop.
- **Cause.** A first run took every disabled account with a device for a leaver, and a lost memory looks like a first run.
- **Fix.** A device goes unattended only if a run has seen its owner among the staff.
- **Cost.** A true first run needs one `--accept`.
- **Test.** `TestWithNoMemoryOnlyAPersonRemoves`.
