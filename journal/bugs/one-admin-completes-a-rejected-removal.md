# One admin completed a rejected removal unawares

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Four admins signed a false alarm, and five rejected it. The tool said that nobody backed it. Later one `remove`, whose prompt said "suspends", removed the device for good.
- **Cause.** The four had never withdrawn, so the ledger counted them, while the survey hid them and the prompt looked only at the quarantine.
- **Fix.** `pending`, `reject`, the prompt and the approval page's cards read the ledger's own count. The first two name the signatures that still count and how to take them back. The others say that signing cuts the device off, and with whose signatures.
- **Cost.** `pending` keeps a note until the signers withdraw.
- **Test.** `TestSignaturesThatAQuorumRejectedAreShownWhileTheyCount` in `internal/core/signer`.

The four signatures still count. Having a quorum's rejection void them was weighed and not built: their votes and their tools' standing approvals would have to lapse too, and a real theft would then wait for each to sign again.
