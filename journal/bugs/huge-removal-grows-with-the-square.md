# Commands on a huge removal grew with its square

- **Found by** an independent tester (a model) of sizes, and by reading.
- **How it showed.** The deciding `approve` of a removal of 90,000 took 40 s of processor time, and one of 36,000 took 7 s.
- **Causes.** The command searched a list of the barred names for each key. It applied the change five times. `remove --from` also walked every removed device for each name, and every member for each short key.
- **Fix.** Those searches use sets, and the outcome of a large removal is shared for as long as anything holds it. That `approve` takes 12 s.
- **Cost.** A command that names over 32 devices indexes the remembered removals, in a few megabytes.
- **Tests.** `TestALargeRemovalIsWorkedOutOnce` and `TestManyQuestionsAboutTheRemovedGetTheAnswersThatOneDoes` in `internal/core/roster`.
