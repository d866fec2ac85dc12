# One recovered key let a restored voucher fork the log

**Found by** an independent tester (a model) of the fixes for restores.

**How it showed.** A sole voucher was restored with one admin's key. That admin ran `recover` there, and signed with an admin who had missed a removal. The entry took the removal's place.

**Cause.** The voucher vouched for the key's record, and the key then vouched for the voucher.

**Fix.** `recover` refuses at a restored device. `--force` remains for an organisation in which too few records survive to wake it.

**Cost.** That admin waits until the others have woken the voucher.

**Test.** `voucher_restored.txtar` in `internal/people/cli`.
