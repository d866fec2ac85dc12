# Two renewals that crossed ended a delegation

- **Found by** an independent tester (a model) of delegation.
- **How it showed.** Two admins renewed one delegation at once. `approve --all` covered both, and the helpdesk was left with none.
- **Cause.** A grant revokes the one before it, and a revocation overrules a concurrent grant. So each overruled the other.
- **Fix.** The tools refuse the second.
- **Cost.** The second must be rejected. Two that are both decided by admins who know of only one still end it.
- **Test.** `TestTwoRenewalsThatCrossDoNotEndTheDelegation` in `signer`.
