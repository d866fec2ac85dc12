# Metrics and a console that cost an idle daemon nothing

**Problem.** An idle daemon may use 15 MiB, and most never serve a metric or a page.
In Go, a package that is merely linked still runs its `init` in every process.

## The Prometheus client

Three small programs each linked quic-go and WireGuard's userspace stack, and then
slept without serving anything (`GOMAXPROCS=2`, three runs each, `smaps_rollup`,
`GODEBUG=inittrace=1`).

| also linked | binary | private memory | file pages touched | init |
|---|---|---|---|---|
| nothing | 5.7 MB | 972–976 KiB | 3,324 KiB | 0.9 ms |
| `net/http` | 10.1 MB | 912–1,036 KiB | 4,952 KiB | 0.9 ms |
| `net/http` and `promhttp` | 14.0 MB | 1,420–1,460 KiB | 7,056 KiB | 2.1 ms |

The client costs about 0.45 MiB that no other process shares, 2 MiB of file pages, and
a millisecond on every command, with metrics off. `net/http` is there anyway for the
local socket.

**Chosen:** write the text format directly, in about 30 lines, from one `Status` for
each scrape. No registry means no second copy of any counter. The risk is a malformed
page, so the tests read it with Prometheus's own parser and run the sample alerts
through `promtool`. We give up the Go runtime's metrics.

## The console

It is a process of its own, `qmesh console`, that uses the same local socket as every
command. A flag on the daemon was not built: it would put HTTP clients and JSON for
9,800 devices in the process that holds the device's key, and need a restart to turn on.

The socket is for its owner only, but a loopback port is open to every local user and,
through the browser, to any web page. So the data needs a token. A cookie was the first
idea, and is wrong: cookies ignore ports, so another user's server on 127.0.0.1 would be
sent it. The token goes in the link's fragment, then in that tab's session storage, and
travels as a header. Requests to any DNS name but `localhost` are refused, which ends
rebinding without a list of allowed hosts.

The browser fetches all 9,800 devices once for each head, searches them itself, and
draws 100 at a time. A reload to the first full page took 118 ms in headless Chromium,
against made-up data (`go test ./internal/people/console -bench .`).
