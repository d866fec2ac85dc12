# A daemon did not start without its webhook's file

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** A gateway that was rebuilt from its `identity`, as the runbook allows, never started. The error named no file. The changelog also had the URL moved to a file before the upgrade, which the third release refuses.

**Cause.** The fix that keeps the URL off the command line made a missing file a usage error.

**Fix.** A full path that does not exist gets a warning that names it, as a desk's missing topic does not stop care either. Anything else may be a mistyped URL, and is still refused. The changelog has the step after the upgrade, and how to go back.

**Cost.** That admin is not notified until the file is back and the daemon restarts.

**Test.** `TestOnlyAMissingFileOfAWebhookLetsTheDaemonStart` in `internal/people/cli`.
