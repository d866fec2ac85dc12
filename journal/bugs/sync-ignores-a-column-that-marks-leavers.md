# The sync ignored columns that marked leavers

- **Found by** an independent tester (a model).
- **How it showed.** Under nine headings, such as "Employee Status" and "Termination Date", leavers stayed with no alert.
- **Cause.** Any heading that was not known was passed over.
- **Fix.** A heading that looks like a mark or an end date is refused, by the code that the inventory uses. So is a cell such as "Terminated" in any column that is not read.
- **Cost.** Such a column must be taken out, or headed with `note:`, even beside one that is read.
- **Test.** `TestAColumnThatMayMarkLeaversIsNeverPassedOver`.
