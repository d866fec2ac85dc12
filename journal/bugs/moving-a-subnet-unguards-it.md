# Moving a subnet between gateways unguarded it

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** The move took `route remove` and then `route add`. In between, a laptop sent to a home's machine unencrypted.
- **Cause.** `route remove` releases a subnet, and the tool had no other way to move one.
- **Fix.** `route add` takes the subnet from the old gateway in the same change.
- **Cost.** A mistaken `route add` for a subnet in use is no longer refused. Its prompt lists the withdrawal.
- **Test.** `admin_handover.txtar` in `internal/people/cli`.
- **What is left.** A pair's subnet does not move this way. `route remove` alone now [closes the subnet](route-remove-lifts-the-guards.md).
