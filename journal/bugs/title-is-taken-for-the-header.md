# A title was taken for a table's header

- **Found by** an independent tester (a model).
- **How it showed.** Under a title "Owner:, Human Resources" the sync never read the status. "Name:" above an inventory lost its other columns.
- **Cause.** The header was the first row with one wanted heading.
- **Fix.** It is the row with the most known headings.
- **Test.** `TestAFileAsPeopleSaveItReadsLikeACleanOne` and `TestATitleIsNotTakenForTheHeader`.
