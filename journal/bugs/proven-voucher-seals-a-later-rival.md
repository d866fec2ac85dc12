# A voucher that the admins had proven sealed a later rival

- **Found by** the simulator, in 1 of the first 600 storms of restores with liars.
- **How it showed.** The admins' answers left one saved entry in doubt, which had in fact been sealed. That proved three restored vouchers. A rival was then saved in a higher slot, and they sealed it.
- **Cause.** The proof showed that sealing that entry was safe. Nothing made the voucher seal it, and a voucher prefers the highest slot. Earlier releases have the same gap.
- **Fix.** The voucher is pinned to the last entry in doubt, and votes for no rival of it. If one is saved, it calls the roll, which frees it.
- **Second fix.** A pinned voucher answered polls, and so could prove another restored one, which had no pin. Its answers are now marked, and help only to make a quorum.
- **Rejected.** A roll call whenever any entry is in doubt would wait for every laptop after most restores. Refusing the proof while a rival is saved misses one that is saved a moment later.
- **Test.** `TestVouchersThatTheAdminsHaveProvenSealNoRivalOfAnEntryInDoubt` in `replica`.
