# One client could take every place at the guests' socket, or at `--metrics`

- **Found by** a developer (a model), reading the code.
- **How it showed.** Behind 320 silent connections, a guest's theft report failed after 16 s. Behind 500, a scrape had no answer in 30 s. The console has the same server as the metrics.
- **Cause.** Each listener bounded only its total, and left newcomers in the kernel's queue.
- **Fix.** They share the desk's rule, now in `base/crowd`: a full server closes the oldest connection of the source that has the most. A guest's source is the account. Handlers of closed connections are bounded too.
- **Cost.** Past 32 guests' connections at once, or 64 at the metrics or console, the oldest fails where the newest used to wait. All of a machine's users are one source at a loopback port, so a fast enough flood there can still cut a slow scrape short.
- **Tests.** `TestOneUserCannotTakeEveryPlace` in `internal/device/api`, and `TestOneClientCannotTakeEveryPlaceAtTheMetrics` in `internal/people/cli`.
