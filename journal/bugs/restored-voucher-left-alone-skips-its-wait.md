# A restored voucher that learnt that it was alone skipped its wait

- **Found by** an independent tester (a model) of the operator's tools and disks.
- **How it showed.** The only voucher was moved to a new machine, whose backup was from between `voucher add` and `voucher remove`. Restored while its devices were off, it heard of the second change from a laptop that had since been removed. It then leased itself and served that laptop.
- **Cause.** A third shortcut in [the wait](restored-sole-voucher-renews-itself.md): an entry that left it alone was taken for a fresh act of the admins. An entry that a peer brings can be of any age.
- **Fix.** The shortcut is deleted.
- **Cost.** A restored voucher that a reseat or a retirement really has just left alone waits too: for more than half of its devices, unless the admins signed at it.
- **Test.** `TestARestoredVoucherThatLearnsThatItIsAloneWaitsForItsDevices` in `internal/core/replica`.
