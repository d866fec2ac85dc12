# A record named no signers of a helpdesk's removal

- **Found by** an independent tester (a model) of the operator's everyday tools.
- **How it showed.** Five agents approved a removal, and another admin cast its last vote. The voucher denied seeing the signatures, and the CSV had none.
- **Cause.** Only a certificate of approvals named the deciders, and this one held a vote.
- **Fix.** The account then takes the approvals of the change, which its entry holds.
- **Cost.** None.
- **Test.** `TestARecordNamesTheDelegateThatDecided` in `internal/device/incident`.
