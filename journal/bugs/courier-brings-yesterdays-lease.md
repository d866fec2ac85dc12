# After a change of vouchers, a courier brought back the grants for its previous trip

- **Found by** an independent tester (a model) of leases and carried files.
- **How it showed.** A laptop carried a dark clinic's request each day. If the vouchers changed between two trips, `import` reported success, and the whole clinic lapsed half a lease early.
- **Cause.** A change of vouchers queued every finished errand again. Yesterday's finished last, and replaced today's as the same petitioner's.
- **Fix.** A finished errand is done again only if its petitioner has no unfinished one.
- **Cost.** None.
- **Test.** `TestAChangeOfVouchersRevivesNoRequestThatANewerHasReplaced` in `internal/core/lease`.
