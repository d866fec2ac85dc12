# A restored voucher waited for a convict, and the log stayed frozen

- **Found by** the simulator, with seed 1008207436.
- **How it showed.** An admin's double votes had saved rival entries. One of two vouchers had been restored, and never sealed the thaw.
- **Cause.** It asks every device about [rivals](restored-vouchers-seal-neither-of-two-saved-entries.md) only once the admins can say no more. The convict never came, and only a sealed entry can retire one.
- **Fix.** It does not wait for a convict. Every device must still answer with nothing newer.
- **Test.** `TestSeedsThatOnceStalled` in `sim`, and `TestNoConvictIsAwaitedBeforeTheDevicesAreAsked` in `replica`.
