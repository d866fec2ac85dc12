# An inventory of commas exhausted memory

- **Found by** an independent tester (a model) of stress.
- **How it showed.** 64 MiB of commas crashed `add --csv` under a cap of 2 GB.
- **Cause.** The CSV reader keeps several words for each cell of a row.
- **Fix.** A line may hold 65,536 cells, which is four times a spreadsheet's columns.
- **Cost.** A row that is made to span many lines by quoted line breaks is still bounded only by the file's size.
- **Test.** A case among the refused files in `internal/people/inventory`.
