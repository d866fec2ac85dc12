# The console showed old or unknown data as current

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** It said "Nothing waits for the admins" under a report, and "No device has been removed lately" 51 changes after an incomplete removal. A failed question to the gateways stood for 10 minutes. Selecting text froze a dark clinic at "ok". After a restart, a lapsed clinic was "degraded" with a full lease. A laptop sent its user to a stopped gateway.
- **Cause.** Each view took what it had not read for absent, and none showed its age.
- **Fix.** Reports count as waiting. Removals lists the last 100, however far back. A failed question is asked again at once, and silent gateways after 15 s. The answer shows its time, and a view that stands still says so. A site that has not been heard is unknown, and so is its lease. A refresh keeps the focus and the sideways scroll.
- **Cost.** While a gateway is silent, an open Devices page asks the gateways more often.
- **Test.** `TestThePageShowsThePresentOrSaysThatItDoesNot` in `internal/people/console`.
