# A renewal halved the helpdesk's replacement

- **Found by** an independent tester (a model) of the known faults.
- **How it showed.** The old laptop was removed, and the new one never added.
- **Cause.** A grant ends the delegation before it, but agents looked only for revocations.
- **Fix.** They use the roster's own definition.
- **Cost.** While a renewal waits, the helpdesk can only remove devices.
- **Test.** `TestAgentsYieldToTheAdmins` in `internal/core/signer`.
