# `log verify` passed damage in what waits

**Found by** an independent tester (a model) of storage.

**How it showed.** One bit was flipped in a backup's waiting votes, approvals or withdrawals. `log verify` passed it, and `import` then failed or lacked that signature.

**Cause.** A spoiled key looks like a former admin's, and the ledger passes over those unchecked. The quick reader of histories also left undecoded whatever a file wraps in a lock.

**Fix.** The command checks each of those signatures, whoever made it.

**Cost.** What waits is checked twice.

**Test.** `TestDamageInWhatWaitsFailsTheVerification` in `internal/people/cli`.
