# The agent's stamp stopped a backup of the key

- **Found by** an independent tester (a model) of the systems around qmesh.
- **How it showed.** An admin's `tar` of the key's directory failed on the vote record's stamp.
- **Cause.** The agent runs as root with `UMask=0077`, which took away the stamp's permissions.
- **Fix.** The mode is set after the file is made, and before its identity is read.
- **Cost.** None.
- **Test.** `TestAnAdminCanReadTheStampThatItsAgentMade` in `internal/base/store`.
