# Admins at a laptop could not wake a restored sole voucher

**Found by** the scenario `one-gateway`, after the fix for restored vouchers.

**How it showed.** The only voucher got an old disk while admins signed at a laptop. Their changes never landed, and the whole site lapsed.

**Cause.** Votes that were cast elsewhere counted only beside another voucher's word, and there was no other.

**Fix.** A muster of the devices takes that voucher's place. A restored device says so in its answer. [The rule](../unproven-disks.md) has the options.

**Cost.** One question to each device. A restored device of an earlier release passes for one that kept its disk.

**Test.** `TestAQuorumAtALaptopWakesASoleVoucherOnlyWithTheWordOfItsDevices` in `internal/core/replica`.
- **Since replaced.** That rule and its test are gone. Only [answers to a challenge](../unproven-disks.md) now speak for the admins.
