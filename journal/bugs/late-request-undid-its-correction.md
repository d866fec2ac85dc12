# A late request undid its accepted correction

- **Found by** a tester (a model), with real daemons.
- **How it showed.** A mistaken `--expires 14m` reached only a neighbour that was cut off. The correction was accepted, the neighbour returned, and the agents approved the mistake.
- **Cause.** An edit was allowed past any edit by the same delegate, even a later one.
- **Fix.** Agents refuse an edit once the same delegate's later edit of that device is queued or logged.
- **Cost.** If two edits of one device overtake each other, the first must be asked for again.
- **Test.** `TestALateRequestDoesNotUndoItsCorrection`.
