# A lapsed device that a slow file renewed never said `leased`

- **Found by** an independent tester (a model) of every promise.
- **How it showed.** It said only `lease-ending`, so a script that clears its alarm on `leased` stayed alarmed.
- **Cause.** Only the present phase was announced, and such a lease is ending as it starts.
- **Fix.** It says `leased`, and then `lease-ending`.
- **Cost.** None.
- **Test.** `TestALeaseThatIsEndingAsItStartsIsAnnounced` in `internal/core/lease`.
