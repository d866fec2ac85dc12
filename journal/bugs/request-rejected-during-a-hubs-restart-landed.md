# A request that was rejected while the hub restarted still landed

- **Found by** a tester (a model), with real daemons.
- **How it showed.** `reject --wait` said done. The helpdesk's laptop woke with the request, and the agents served it.
- **Cause.** The restarted hub lacked the request, so it dropped the dismissal. It then confirmed that the request was not open.
- **Fix.** A device keeps and passes on an admin's dismissal of an id that it does not know. A voucher confirms only a dismissal that it holds.
- **Cost.** A stolen admin key can make each device store 64 small records in 15 minutes. A delegate's own dismissal still needs the request, so `--wait` may then go on waiting.
- **Test.** `TestADismissalThatComesBeforeItsRequestEndsIt` and `TestARequestThatIsTakenBackRaisesNoReport`.
