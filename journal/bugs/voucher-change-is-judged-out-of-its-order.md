# A change of vouchers was judged out of its order

- **Found by** an independent tester (a model) of the core.
- **How it showed.** Two retirements were queued, and the second voucher was dead. The first was approved as if the second had landed, and left a set that could not seal, so every lease lapsed. Likewise the advised `approve --all` seated a device that was cut off already, whose removal could then never be sealed.
- **Cause.** `Session.Seals` started from all that the admin had approved, even what was queued behind the change.
- **Fix.** A change of vouchers must also pass where it stands: after all that is ahead of it, and after only the decided part of that. One that would seat a device which is cut off is refused.
- **Cost.** A change that is safe only after an undecided one must wait until that one is decided.
- **Test.** `admin_vouchers_in_order.txtar` in `internal/people/cli`.
