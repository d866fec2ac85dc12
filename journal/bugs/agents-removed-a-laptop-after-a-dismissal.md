# Agents removed a laptop after its false alarm was dismissed

- **Found by** a tester (a model), with real daemons.
- **How it showed.** An admin dismissed the report of a stalled removal. An agent then returned, and completed the removal.
- **Cause.** Nothing that carried or signed requests read dismissals.
- **Fix.** Each device drops a request when a report on it is dismissed, and refuses it afterwards. So no agent sees it, and a device that was off is not sent it. The report names the request by its id, which nobody can know in advance, so no earlier dismissal protects a stolen device.
- **Cost.** One dismissal ends the request for all its devices. The others are still reported.
- **Test.** `TestADismissedRequestEndsAndDoesNotReturn` and `delegate_dismissed.txtar`.
