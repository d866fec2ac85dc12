# A voucher's retirement did nothing behind its replacement

- **Found by** an independent tester (a model) of concurrent changes, by reading.
- **How it showed.** `voucher remove` waited while that device's replacement landed. It could then be approved with no warning, or it vanished from `pending`. The successor kept the seat.
- **Cause.** A retirement names a key, and the log does not pass it on to a successor.
- **Fix.** It stays in `pending`, and the tools refuse it and name the command that retires the successor.
- **Cost.** The admins propose it again. [One that is already approved](retired-seat-returns-with-a-replacement.md) is as before.
- **Test.** `TestAVouchersRetirementIsRefusedOnceItsSuccessorHasTheSeat`.
