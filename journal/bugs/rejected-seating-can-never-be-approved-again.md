# A rejected seating could never be approved again

- **Found by** an independent tester (a model) of the fixes to the admins' commands.
- **How it showed.** Once the log had cancelled a successor's seating, `approve` of it exited 0 and seated nobody.
- **Cause.** A seating has one id, and the log holds no id twice.
- **Fix.** It then waits under a new id, and must be approved by that. So does one that is older than the history in hand.
- **Cost.** None.
- **Test.** `TestACancelledSeatingCanBeHadAfterAll` in `internal/core/signer`.
