# A policy file's `UNDOES` was wrong in three ways

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** It missed a withdrawn rule after a swap, and the closing of a reopened network. It flagged a new rule after an old clearing.
- **Cause.** It compared keys, ignored closing, and took any clearing for a withdrawal of every rule.
- **Fix.** It follows devices, covers closing, and counts a clearing only while the network is open.
- **Cost.** None.
- **Test.** `TestUndoneFollowsDevicesAndClearings` in `internal/core/policy/policyfile`.
