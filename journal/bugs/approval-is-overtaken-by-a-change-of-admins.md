# An approval failed if a change of admins was sealed while it was being signed

- **Found by** `scenarios/handover.yaml`, on a loaded machine.
- **How it showed.** `approve` exited 1 with "an approval of change …, which waits for none here".
- **Cause.** No vote may follow a saved change of admins, so the tool sent the approval alone. The seal had meanwhile voided the only entry that held the change.
- **Fix.** When the device lacks what a round signed, the tool reads the log again and signs one more round, which carries the change.
- **Test.** `TestAnApprovalArrivesThoughAChangeOfAdminsOvertakesIt` in `internal/people/cli`. Two earlier drafts passed without the fix, because their tool had not seen the change of admins saved.
