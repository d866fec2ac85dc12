# The audit credited a vote that was withdrawn

- **Found by** an independent tester (a model) of the fixes to the audit.
- **How it showed.** An admin approved a grant and took that back. Five others decided it, and the log and the CSV named all six.
- **Cause.** They listed every vote that the entry holds, though the later ones name the withdrawal and so keep it from counting.
- **Fix.** They list the votes that count.
- **Cost.** The log does not say that such an admin had signed. A vote stays listed if no other signer had heard of its withdrawal.
- **Test.** `log_withdrawn.txtar` in the commands' scripts.
