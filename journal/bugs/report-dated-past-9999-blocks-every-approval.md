# A report dated past 9999 blocked every approval

**Found by** an independent tester (a model) of what the code assumes of outside libraries and services.

**How it showed.** A stolen laptop filed a report with its clock past the year 9999. `pending`, `approve ID`, `reject ID` and every desk's page then failed at every clinic.

**Cause.** JSON cannot hold that time. Every other signer's time went through `account.Instant`, and this one did not. The API dropped the encoder's error and sent an empty reply.

**Fix.** The time goes through `account.Instant`, and the API reports an answer that it cannot encode. No other time from a peer reaches JSON unchecked.

**Cost.** None.

**Test.** `TestAReportCanBeListedWhateverItsDate`.
