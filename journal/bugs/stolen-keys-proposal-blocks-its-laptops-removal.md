# A stolen key's proposal blocked the removal of its laptop

- **Found by** an independent tester (a model) of the core.
- **How it showed.** A thief proposed that the stolen laptop replace the vouchers. `remove`, and approving the report of the theft, then failed with `lockout` for every honest admin.
- **Cause.** `Session.Seals` judged a removal beside every change of vouchers that waited, even one that only the stolen key backed.
- **Fix.** Another admin's undecided change of vouchers holds up no removal. The two still cannot stop the log together, because each approver of that change judges it beside the removal.
- **Test.** `admin_vouchers_in_order.txtar` in `internal/people/cli`.
