# sudo hid the token that held an admin's key

**Found by** an independent tester (a model) of what lies outside the mesh.

**How it showed.** `sudo qmesh remove` with a key in ssh-agent advised starting an agent, which cannot help.

**Cause.** sudo drops `SSH_AUTH_SOCK`, and neither the error nor the manual said so.

**Fix.** Both now name `sudo --preserve-env=SSH_AUTH_SOCK`. Looking for the caller's socket as root would be guesswork.

**Cost.** None.

**Test.** `TestAMissingAgentIsBlamedOnSudoToo`.
