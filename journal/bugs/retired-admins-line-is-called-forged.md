# A retired admin's line was called forged

- **Found by** an independent tester (a model) of the fixes to the log and its tools.
- **How it showed.** A device that was up to date said `forged` of the spare line that `order --key` had made with a retired admin's key.
- **Cause.** A line was tried only against the admins who count.
- **Fix.** One that none of them signed is tried against former admins, and refused as `retired-admins`.
- **Cost.** Up to two more verifications for each former admin, for a line that is refused anyway.
- **Test.** `TestARetiredAdminsLineIsNotCalledForged` in `internal/core/signer`.
