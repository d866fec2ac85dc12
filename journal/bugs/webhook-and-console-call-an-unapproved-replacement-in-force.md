# The webhook and the console called an unapproved replacement in force

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** A stolen laptop's order was complete and not logged. One admin proposed its replacement, and the others were told that this was "in force by the order of" six admins. The console showed a full bar.
- **Cause.** Both counted the order's signers for the whole change, though an order decides no grant.
- **Fix.** The count of an order says whether it decides the change, and both go by that. `pending` also shows the entry's signers where they differ from those of an incomplete order.
- **Cost.** `pending --json` has one more field, `order.decides`.
- **Test.** `TestAnOrderIsNotCountedForTheGrantBesideIt` in `internal/device/daemon`, and `TestEveryPageAt9800Devices` in `internal/people/console`.
