# An unsent approval was sent after the admin had tapped Reject

**Found by** an independent tester (a model) of the approval page.

**How it showed.** Approve was tapped by mistake as the signal went, and then Reject. The page said "Nothing was signed", and later sent the approval, which removed the device.

**Cause.** Every signing first tried to deliver the last one, and the page kept trying by itself.

**Fix.** A tap on a card with an unsent answer first calls that back, with no need of the key or the network. The record from before takes its revision, so the desk refuses a copy that arrives late. If it had arrived already, the page says so.

**Cost.** The rejection itself must be tapped again once the desk answers. Calling back an "Approve all" calls back all of it.

**Test.** `TestATapThatIsUnsentSaysSoAndCanBeCalledBack` in `e2e`.
