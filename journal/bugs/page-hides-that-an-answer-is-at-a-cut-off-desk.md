# A take-back at a cut-off desk looked as if it counted

**Found by** an independent tester (a model) of the approval page.

**How it showed.** The card said "You rejected it". The only warning came 3 s later, at the top of the page.

**Cause.** The desk asked the vouchers only in the background.

**Fix.** It asks them before it acknowledges an answer. While it is cut off, each answered card says so, and the warning stays on the screen.

**Cost.** One round trip to a voucher for each answer, after it has been delivered.

**Test.** `TestThePageSaysWhatBecameOfATakeBack` in `e2e`.
