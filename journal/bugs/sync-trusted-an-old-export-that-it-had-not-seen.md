# The sync trusted an old export that no run had seen

- **Found by** a model that compared the promises with their tests.
- **How it showed.** A file from before someone came got a new date, and that person's devices were removed.
- **Cause.** Only a file's date and its exact bytes showed its age.
- **Fix.** A file must bear out something that is [no older than the person's arrival](../evidence-of-leaving.md#an-old-export-that-no-run-has-seen).
- **Cost.** If the last person to come leaves before anything else has changed, a person must confirm it. An export from before the first run, or from between two runs, can still pass.
- **Test.** `TestAnOldExportThatNoRunHasSeenRemovesNobodyWhoHasComeSince`.
