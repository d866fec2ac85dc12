# The sync took a rename across two runs for a hire and a leaver

- **Found by** a model that compared the promises with their tests.
- **How it showed.** A list with no ids had someone under both names for one run. The next run removed the devices of the old name.
- **Cause.** Only a name that came in the same run counted as a possible rename.
- **Fix.** Any name that has come in the last 30 days counts. The doubt then lasts until a person answers.
- **Cost.** With neither ids nor marks, most leavers of a large organisation need a person.
- **Test.** `TestWhoHasLeft`, `TestANameThatCameLongAgoIsNoRename` and `TestYearsOfHiresLeaversAndFaults`.
