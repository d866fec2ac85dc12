# The tests of every write step timed out twice

- **Found by** a developer (a model), on starved cores. The output was not kept.
- **How it showed.** `go test ./e2e/storage` timed out in a `TestEveryWriteStep` test, so a daemon might have hung after a crash.
- **Likely cause.** `go test` gives a package 10 minutes. On four cores that ran other tests too, this one took over 15. Every write step passed in that run, and each of their waits has a limit of its own that a hang would break.
- **Fix.** None was needed in the product. On few cores, pass `-timeout 30m`.
