# With the daemon stopped, a phone's code named the outside address

**Found by** an independent tester (a model) of phones and connectors.

**How it showed.** `phone show` on a gateway whose daemon was stopped gave the announced address, with no word. That code fails on the clinic's Wi-Fi behind many routers, and whenever the uplink is down.

**Cause.** Only a running daemon knows the gateway's own addresses and port, and their absence was read as there being none.

**Fix.** The command refuses, unless it has `--outside` or `--endpoint`.

**Cost.** A script that runs it with no daemon needs one of those flags.

**Test.** `admin.txtar` in `internal/people/cli`.
