# A change that failed for now was hidden, and came back

- **Found by** a model that tested the real programs.
- **How it showed.** Two sites routed one subnet through different devices. The loser vanished from `pending`, and `reject` could not name it. Once the other route was removed it was back with its approvals, and landed.
- **Cause.** A change that would alter nothing was taken for done, even if that was because it failed.
- **Fix.** A change that something only stands in the way of stays in `pending`. One that another has done is not listed, but can still be rejected by its id.
- **Cost.** The loser of such a race waits until it is rejected.
- **Tests.** `TestAChangeThatFailsOnlyForNowStaysInSight` and `TestAChangeThatAnotherHasDoneCanStillBeRejected` in `internal/core/signer`.
