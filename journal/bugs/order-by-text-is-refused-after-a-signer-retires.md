# An order by text was refused after a signer retired

**Found by** an independent tester (a model) of the bugs that the manual admitted.

**How it showed.** Five admins removed a laptop at a cut-off clinic, and one was replaced elsewhere. `import` of the clinic's text exited 0, warned of nothing and barred nobody.

**Cause.** A retired admin's signature counts only with the others' dates, and the text had none.

**Fix.** `order` puts a note first that carries the dates. The same note keeps a site that is behind from acting on too few signatures, and says when lines are complete together, which mends an order that was complete on two lists after a race. `import` says of each device that it has not cut off how many signatures it has.

**Cost.** While a complete order is not logged its text is about twice as long.

**Test.** `TestAnOrderStandsAsTextAfterASignerRetires`, `TestATextShortOfTheQuorumBarsNothingAtASiteThatIsBehind` and `TestAnOrderOnTwoListsStandsAsTextDespiteWithdrawals`.

**Tried and dropped.** Printing the dates as `qmesh-word1` lines. An earlier release refuses the whole text for one line by an admin that it does not know, or of a kind that it does not know.

The tester's script held after this fix. A later one, by which [a lone removal keeps its place](saved-removal-is-logged-behind-a-later-change.md), stops its set-up:
an admin who has signed the removal can no longer propose the retirement past it. With the retirement first, the script holds, and still fails on the third release.
