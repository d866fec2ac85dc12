# An address range was set over a closed subnet

- **Found by** an independent tester (a model) of the admins' commands.
- **How it showed.** `set range` refused a routed subnet, and took the same one once its gateway was removed. New devices could then get its machines' addresses.
- **Cause.** Only live routes were checked.
- **Fix.** The proposal is refused until the subnet is released.
- **Test.** `TestNoRangeIsProposedOverAClosedSubnet`.
