# The next step waited for admins who were away

- **Found by** an independent tester (a model), with real daemons, before a release.
- **How it showed.** Five admins ran the printed `approve` 35 times, and nothing moved.
- **Cause.** The advice took every approver for present, and so advised going ahead of an undecided change.
- **Fix.** The next step is to approve or reject that change. The note on going ahead names only the admins who are missing.
- **Cost.** None.
- **Test.** `TestTheAdviceNamesTheDeniersWhoAreMissing` in `internal/core/signer`.
