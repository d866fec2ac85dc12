# A Secure Boot update stopped the agent

- **Found by** an independent tester (a model) of the systems around qmesh, by reading systemd's documents.
- **How it showed.** It has not been run. A TPM would refuse the agent's passphrase after the update, until `agent --install` was run again.
- **Cause.** `systemd-creds` binds a secret to PCR 7 by default, which measures Secure Boot's keys.
- **Fix.** The passphrase is bound to the TPM and the host's key, and to no PCR.
- **Cost.** Another system that is booted on that machine can unseal it, unless the disk is encrypted, as the guide asks. An installed agent keeps its binding until it is installed again.
- **Test.** `TestAnInstalledAgentServesTheHelpdeskAndItsAdminGetsOnlyADigest` in `e2e/desks` checks the argument, with no TPM.
