# A cut-off desk said that a suspended phone worked again

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** An admin took an approval back while the desk was cut off. The page said in green that the phone worked again, and every other clinic kept it suspended.

**Cause.** The browser works the outcome out from its own copy of the log. Only cards carried the warning that an answer may not have left the desk, and this card had gone.

**Fix.** The page holds the outcome back, and warns, until the desk is in touch again. A tap that failed in an outage is likewise told when the outage is over.

**Test.** `TestACutOffDeskDoesNotSayThatAPhoneWorksAgain` in `e2e/desks`.
