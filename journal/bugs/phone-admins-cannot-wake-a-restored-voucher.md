# Admins with phones could not wake a restored voucher

- **Found by** an independent tester (a model) of the approval page.
- **How it showed.** The only voucher moved to a new disk while one laptop was off. A quorum approved a change on their pages, and the voucher never sealed or granted again. The rule for restored vouchers brought this in.
- **Cause.** A page votes at its desk. Votes from other devices counted only if every device answered, because their dates were not trusted.
- **Fix.** Votes that were cast since the start need only two devices to vouch for the date, as one voucher already could. Every device is still asked, and one that knows more stops it. This holds wherever too many vouchers were restored.
- **Cost.** An old quorum passes for a new one if the voucher's clock and those of all the devices that answer went back together, unnoticed.
- **Test.** A new case of `TestAQuorumAtALaptopWakesASoleVoucherOnlyWithTheWordOfItsDevices` in `replica`. Two cases that demanded the bug now have votes from before the start.
- **Since replaced.** That rule and its test are gone. Only [answers to a challenge](../unproven-disks.md) now speak for the admins.
