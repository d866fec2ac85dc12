# The sync removed a new nurse's laptop by a replica that lagged

- **Found by** an independent tester (a model).
- **How it showed.** One run saw a new account on one replica. The next reached another, which lacked it, and removed her laptop with no alert.
- **Cause.** Any absence counted as a departure, and the second reading went to the same name at once.
- **Fix.** For a week after an account is made, enabled or extended, only a replica that has shown this can show that it has gone. The list must also hold an account that is at least as new, and a disabled entry must be no older than the active one. Otherwise the device waits for a person. At first an old account that no run had seen passed for a new one, as another tester found.
- **Cost.** If the newest account of all is deleted, a person must confirm it.
- **Test.** `TestAReplicaThatLagsRemovesNobody` and `TestYearsOfHiresLeaversAndFaults`.
