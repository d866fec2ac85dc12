# Restored vouchers that started late never followed

- **Found by** an independent tester (a model) of restores.
- **How it showed.** Three vouchers were restored, and two started after a quorum had signed at the first. Further `rotate` commands there did nothing, and its `status` gave no advice.
- **Cause.** A new `rotate` joined the saved one, so it cast no new vote.
- **Fix.** A saved rotation is never joined, and `status` asks for one more change. The late vouchers cannot simply follow the first: they may have run on, sealed more and been restored since the admins signed.
- **Cost.** One more round of signing. A `rotate` that is repeated between the save and the seal proposes a second rotation, as it does after the seal.
- **Test.** The script `rotate_again`, and `TestRestoredVouchersThatStartLateFollowTheNextChange` in `replica`.
- **Since replaced.** That rule and its test are gone. Only [answers to a challenge](../unproven-disks.md) now speak for the admins.
