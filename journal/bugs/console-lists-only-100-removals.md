# The console lists only the newest 100 removals

- **Found by** an independent tester (a model) of the two pages.
- **How it showed.** An unfinished removal left the list once 100 others followed it, and nothing said that the list was cut.
- **Cause.** The page stopped reading the log there.
- **Fix.** **Older** lists the next hundred, back to the first. The page says when it is still looking, or lacks part of the history.
- **Cost.** None. [A later fix](console-does-not-mark-unfinished-removals.md) marks those that are unfinished.
- **Test.** `TestThePageShowsThePresentOrSaysThatItDoesNot`.
