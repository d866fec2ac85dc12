# One objection erased the signers of a large removal

- **Found by** an independent tester (a model) of limits and load.
- **How it showed.** Five admins removed 300 devices, and a sixth had rejected that. The voucher's CSV named neither signers nor objector for 199 of them.
- **Cause.** Each key's note held the whole withdrawal, and the notes stopped at 1 MiB.
- **Fix.** A long withdrawal is stored once, as a certificate is, so from format 4 the notes are small and have no bound.
- **Cost.** Before format 4 a note still holds its orders, and the keys past the bound are told as unknown.
- **Test.** `TestEachKeyOfALargeRemovalKeepsItsSignersAndObjector` in `internal/core/account`.
