# A title was taken for a table's header

- **Found by** an independent tester (a model).
- **How it showed.** Under a title "Owner:, Human Resources" the sync never read the status. "Name:" above an inventory lost its other columns.
- **Cause.** The header was the first row with one wanted heading.
- **Fix.** A label and its value are passed over. If a later row is more like a header than the first, the file is refused.
- **A wrong first fix** took the row with the most known headings. Another tester (a model) joined two exports, and the rows above the wider header were lost, which removed working people's laptops. A partner whose role was "Owner" also outranked the header.
- **The second fix** refused the row `Ann,Owner,Active` under `Owner,Role,Active` as another header, as a third tester (a model) found. A mark that is also a heading no longer counts, if other rows have such a mark too.
- **Test.** `TestAFileAsPeopleSaveItReadsLikeACleanOne` and `TestATitleIsNotTakenForTheHeader`.
