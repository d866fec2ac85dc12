# An agent that had been away served a dismissed request

- **Found by** a tester (a model), with real daemons.
- **How it showed.** An agent's machine held a request, and was away while it was reported and dismissed. The laptop was removed when that agent started.
- **Cause.** A dismissal went only to devices that held the report.
- **Fix.** A device that has ended a request sends the report and its dismissal to its neighbours, to each new link, and to whoever sends the request again.
- **Cost.** One more small message on each link. An agent that completes the quorum before the dismissal arrives still wins.
- **Test.** `TestWhoeverMayHoldADismissedRequestIsTold`.
