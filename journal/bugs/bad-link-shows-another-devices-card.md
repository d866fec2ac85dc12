# A bad link showed another device's card

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** `#remove=abc` showed whatever waited as the chosen device, and an unknown key got a button to approve its removal.

**Cause.** The desk took an unreadable key for none, and made a card for any key.

**Fix.** It shows no card, and says that the link names no device.

**Cost.** None.

**Test.** `TestASecondTapAndABadLinkMisleadNobody` in `e2e/desks`.
