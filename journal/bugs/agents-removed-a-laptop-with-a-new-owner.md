# Agents removed a laptop that had a new owner

- **Found by** a design review (a model), with real daemons.
- **How it showed.** The sync asked for a leaver's laptop while the agents were away. The admins gave it to someone else, and the agents then returned and removed it.
- **Cause.** Only the sync checked the owner, and only before it asked.
- **Fix.** An agent refuses a request if the log has since accepted an edit of its device, apart from the delegate's own earlier ones. It also refuses a removal while a later change or request would give the device an owner. A report that is filed after such a change says so, in place of the delegate's reason, and an earlier one names the owner of the time.
- **Cost.** A removal that races with an edit must be asked for again. It is still reported.
- **Test.** `TestAgentsRemoveNoDeviceThatHasChangedHandsSince` and `delegate_dismissed.txtar`.
