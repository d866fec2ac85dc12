# A tap whose request or reply was lost was never settled

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** With the key at an agent, a deciding approval was logged beside a red "may not have arrived". After a lost take-back, nothing said to tap again, or later that it had failed.

**Cause.** The page remembered a tap only after a reply, and never cleared the message.

**Fix.** The page remembers a lost tap, and the desk says what came of it as for any other. While its card still has the same button, a note says to tap again.

**Cost.** None.

**Test.** `TestThePageSaysWhatCameOfATapThatWasLost` in `e2e/desks`.
