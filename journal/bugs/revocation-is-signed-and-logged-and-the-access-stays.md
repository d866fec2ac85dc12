# A revocation was signed and logged, and the access stayed

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** `edit --join clinic-b --leave Clinic-A` and `--untag 'imaging, records'` were signed and logged. The laptop stayed in clinic-a, and kept `records`.

**Cause.** `edit` did not spell names as `add` does, and the tool asked only whether the change as a whole did anything.

**Fix.** Names are trimmed and lowered. Taking away a network, tag or route that no named device has is refused.

**Cost.** None.

**Test.** `admin_revoking.txtar` in the commands' scripts.
