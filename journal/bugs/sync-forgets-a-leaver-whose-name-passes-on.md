# The sync forgot a leaver whose name had passed on

- **Found by** a reviewer and an independent tester (both models).
- **How it showed.** A leaver's laptop stayed with no alert in two ways. Her address went to her manager a run after she had left. Or a new account took both her login and the address made from it.
- **Cause.** A name counted as handed on only if its holder had been active at the last run, and only if no second name of that account was in use.
- **Fix.** A device's record holds every account that its owner's name has meant. If one has gone and the name is in use, the device waits for a person.
- **Cost.** The memory holds a record for each owned device. After a directory is built afresh, a person must accept one plan.
- **Test.** `TestALeaverIsRememberedWhenTheNamePassesOn` and `TestANamesakeWithTwoOfALeaversNamesHidesNothing`.
