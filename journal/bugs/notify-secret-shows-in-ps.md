# The webhook's secret showed in `ps`

**Found by** an independent tester (a model) of the bugs that the manual admitted.

**How it showed.** Any user could read the webhook's URL and its SMS password from the daemon's command line.

**Cause.** `--notify` took only a URL.

**Fix.** It takes a file, and the manual uses that. The package's desk already kept its URL in one.

**Cost.** A URL on the command line still works, for existing set-ups, and still shows. The daemon warns of it.

**Test.** `TestAWebhooksURLNeedNotBeOnTheCommandLine`.
