# Ditto marks merged two rows of an inventory

**Found by** an independent tester (a model) of inventories.

**How it showed.** Two rows had `"` for their room. A guests' kiosk was enrolled with the x-ray machine's name, network and tags, and that machine was left out with no word.

**Cause.** To a CSV reader the two marks quote one cell, which holds the end of one row and the start of the other. Nothing looked at an ignored column.

**Fix.** A row is bad if a cell begins and ends where a cell would, or has several lines and holds a request under another heading. Refusing every cell of several lines with separators in it would refuse postal addresses.

**The first fix was incomplete.** It looked only at cells of several lines. A tester of it (a model) put two marks in one row, which moved a locum's `14d` out of its column, and enrolled it for good. A second did the same with one mark and an inch mark, so a short row is also bad if a cell begins with the separator.

**Cost.** A quoted cell that begins and ends with the separator is refused. Two quotes that open and close ordinary text in a list of phones still read as one cell, as CSV defines.

**Test.** `TestStrayQuotesMergeNoRows`, `TestADittoMarkAndAnInchMarkMoveNoCell` and `TestTwoDittoMarksInOneRowMoveNoCell`.
