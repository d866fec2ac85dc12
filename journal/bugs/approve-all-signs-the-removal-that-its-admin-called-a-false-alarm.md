# Approving all removed a device whose report its admin had rejected

- **Found by** an independent tester (a model) of a theft from its report to the audit.
- **How it showed.** A phone and a laptop were in one removal. An admin rejected the phone's report, and its next `approve --all` gave the fifth signature against the phone. A replacement did the same.
- **Cause.** `Routine` went by the rejected id, and a wider change has another. Dismissing a report against which nobody had signed yet left no trace in the record at all.
- **Fix.** `Routine` leaves out whatever would cut off a key on which the admin's last word is no. A dismissal with no signature to oppose is kept in the record, and signs nothing, so later signatures keep the bytes that every release reads.
- **Cost.** An admin who has said no to a device's report, removal or replacement approves its next removal or replacement by id. A record that is restored from before a dismissal of the second kind has forgotten it.
- **Test.** `TestApprovingAllRemovesNoDeviceThatItsAdminHasSpared` in `internal/core/signer`.
