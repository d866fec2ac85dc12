# The helpdesk replaced a device whose removal waited

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** A leaver's new laptop worked after `remove --owner` landed.
- **Cause.** The agents' check left out removals, and the devices in rules.
- **Fix.** It covers every device that an admin's change names.
- **Cost.** None.
- **Test.** `TestAgentsYieldToTheAdmins` in `internal/core/signer`.
