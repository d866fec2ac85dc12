# A reseat and a waiting switch each asked for the other

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** The only voucher died while a switch of format waited. `reseat` said to approve that first, and the approval was refused until the voucher answered.
- **Cause.** The advice was the same for every waiting change.
- **Fix.** For a switch it says to reject it, and to switch after the reseat.
- **Test.** `TestAReseatDoesNotAskForASwitchToBeApproved`.
