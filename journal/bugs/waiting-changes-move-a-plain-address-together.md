# Changes that waited together moved a plain address, and no prompt said where

**Found by** the author (a model) of unique addresses. It had been left as a limit.

**How it showed.** One change withdrew a server's rule for a clinic, and another gave it one for a second clinic with the same numbers. Neither prompt said that the address would move.

**Cause.** Each change was compared with the log alone.

**Fix.** The command line's prompt also applies the other changes that wait, and warns of a move that only they and this one make together.

**Cost.** Each waiting change of rules or members is applied once more for such a prompt.

**Test.** `TestAPromptWarnsOfAMoveThatTakesAnotherWaitingChangeToo`.

**Left.** The approval page does not show it, and no prompt can know of a change that waits at a cut-off site. Names and unique addresses never move.
