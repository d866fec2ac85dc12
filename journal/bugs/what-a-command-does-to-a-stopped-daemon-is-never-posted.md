# What a command does to a stopped daemon's state is never posted

- **Found by** an independent tester (a model) of the pages, alerts and audit, by reading.
- **How it showed.** A suspension or a dismissal that was made on the notifying machine while its daemon was stopped reached no webhook.
- **Cause.** The command opens the database itself and knows no hooks. The daemon later finds nothing new.
- **Fix.** The command stores such events, and the daemon's next run posts them.
- **Cost.** One small record for each, which a daemon with no hooks deletes.
- **Test.** `TestASuspensionMadeWhileTheDaemonIsStoppedIsPosted`.
