# A reseat forked the log with a voucher that was only switched off

- **Found by** a model that tested the real programs.
- **How it showed.** Two of three vouchers were destroyed, with one admin's vote record. The third was off, and was named in the new set. `--vouchers-destroyed` passed its roll call without it, and it came back with another entry at the same position.
- **Cause.** The roll call exempted every old sealer. That took in one that the reseat itself keeps, and one that answers pings but has not shown what it holds.
- **Fix.** Only an old sealer that answers nothing is exempt, and the command names each one that the admin calls destroyed. The signing rule (R2) gets those keys, and confirms no motion that keeps one, whenever that motion arrived.
- **The other roll calls** were read for the same mistake. Those for a rejected change, a copied record and a closing exempt only phones, which hold no log, and removed devices.
- **Cost.** Up to 3 s more for each command with the flag. A kept voucher must be on.
- **Test.** `TestNoReseatIsConfirmedOnTrustWhileAVoucherThatItKeepsIsSilent` in `internal/core/signer`.
