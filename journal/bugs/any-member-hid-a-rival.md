# Any member could hide a stolen code's rival

- **Found by** a tester (a model), with real daemons.
- **How it showed.** A proposed thief joined again with a code of its own, and ran `add --waiting` with a fresh key. `approve` then passed, and no hub reported it.
- **Cause.** Hubs forgot a rival on an unsigned question from any member.
- **Fix.** [The log records the code](../codes-in-the-log.md), and that question is gone.
- **Cost.** See that page.
- **Test.** `enrol_stolen.txtar` and `TestAMemberIsJudgedByTheCodeThatAddedIt`.
