# A roll call waited for a device that had answered

- **Found by** `TestAVoterPassesARejectedChangeOnlyWithARollCallOrItsWord`, which failed in 3 of 24 runs on busy cores.
- **How it showed.** Every device was on, and the voter was still told to ask the other admins, or to try again "while every device is on".
- **Wrong guess.** That 1.5 s was too short for a device that had just restarted. Such a device answered within 0.5 s in 24 of 24 tries, and a call of 3 s failed as often.
- **Cause.** A member is level once its summary names nothing that the caller lacks. A summary names each approval of an undecided change, and only the approvers of a decided one.
  A laptop that turned light after the fourth approval never heard the fifth. So it named four approvals that the caller held, and no longer named.
- **Fix.** Approvals that come in the answer count as handed over, if their change is decided at the caller.
- **Test.** `TestAMemberIsLevelThoughItHoldsOnlySomeApprovalsOfADecidedChange` in `internal/core/replica`.
- **A second cause,** in another test. Just after a gateway's restart, a laptop behind it took 2.5 s to reach, and in 6 of 102 calls over 3 s. The command gave up after 1.5 s, which allows for no lookup.
  It now waits for the daemon's 3 s. That test repeats its rejection until the call is whole, as the command tells the admin to.
