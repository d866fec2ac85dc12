# An idle standby took the lead when it returned

- **Found by** an independent tester (a model) of the standby gateway.
- **How it showed.** The standby was cut off for 10 s. On its return it took the lead from a healthy gateway, and reset every connection that had been opened meanwhile.
- **Cause.** A member that takes the address looks the same to itself whichever of the two was cut off.
- **Fix.** The member that others still reached wins. Notes of connections pass both ways, and a member resets none while it may lack its partner's.
- **Cost.** A member whose partner is silent resets no connection until it has had traffic for 2 s.
- **Test.** `TestAnIdleMemberThatWasCutOffDoesNotTakeTheLead` in `internal/device/gateway/pair`.
