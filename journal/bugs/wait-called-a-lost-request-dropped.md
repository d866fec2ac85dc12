# `--wait` called a request dropped after a restart, and it landed

**Found by** a tester (a model), with real daemons.

**How it showed.** The helpdesk's daemon restarted during `add --wait`. The command failed with `dropped`, a neighbour handed the request back, and the laptop got in. In the first 20 s, a restart failed the command outright.

**Cause.** Requests are not stored, and one that the daemon did not hold was taken to have ended.

**Fix.** The command hands the request to the daemon again. Only a refusal, or the end of its 15 minutes, shows that it has ended. A second tester (a model) found that a restart at the 20th second still failed the command, which now waits that out too.

**Cost.** None.

**Test.** `delegate_open_requests.txtar` in `internal/people/cli`.
