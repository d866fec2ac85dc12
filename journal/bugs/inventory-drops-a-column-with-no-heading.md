# An inventory's column with no heading was dropped in silence

- **Found by** an independent tester (a model), as a lead, and shown by a developer (a model).
- **How it showed.** `add --csv` of a sheet whose column of expiry dates had lost its heading proposed the devices with no expiry. The manual says that other columns are listed.
- **Cause.** Blank headings were left off the list, because spreadsheets save empty columns.
- **Fix.** Such a column is listed by its number, before the prompt, if any row has a value in it.
- **Cost.** None.
- **Test.** `TestAColumnWithValuesAndNoHeadingIsListed` in `internal/people/inventory`.
