# "Approve all" signed a grant that was never on the screen

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** A policy added 12 harmless rules and one that let the vendors reach everything. That one was folded under "and 1 more line", and "Approve all" signed it.
- **Cause.** A card counted as seen once its title and its button had been on the screen.
- **Fix.** Each line of what is signed must have been on the screen too. The card's own Approve button first unfolds the rest, and signs at the next tap.
- **Cost.** One more tap on a change of over 12 lines.
- **Test.** `TestNoTapSignsALineThatIsFoldedAway` in `e2e/desks`.
