# The page refused a tap on a card that had not changed

- **Found by** a full run of the tests under load, in `TestThePageTellsTheSameAccountAsTheLog`.
- **How it showed.** "It changed while you were reading", of a card that looked the same.
- **Cause.** By reading, and then in a test: the desk had a report and an admin's order, and not yet the entry with the reason. The card showed the report's grounds. The entry added the same words to the item, whose digest the tap carried.
- **Fix.** The tap digests what the change does, and carries the reasons that the card showed. It is refused only for a reason that was not among them.
- **Cost.** None.
- **Test.** `TestATapOutlastsAReasonThatItsCardShowed` in `internal/people/desk/wallet`.
