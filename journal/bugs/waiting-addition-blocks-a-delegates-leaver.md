# A waiting addition blocked the helpdesk's `remove --owner`

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** Nothing was cut off.
- **Cause.** The request named a device that was no member, which a delegate may not.
- **Fix.** It removes the members, names the device that waits, and fails.
- **Cost.** The helpdesk runs it again once that is accepted.
- **Test.** None in the project yet. The tester's reproduction on real daemons passes.
