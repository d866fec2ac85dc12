# A phone's query went past a validating stub

- **Found by** an independent tester (a model) of clients and the data path, by reading.
- **How it showed.** It has not been run. If a gateway's local stub failed a forged answer under DNSSEC, the gateway asked the stub's own upstream, and gave the phone that answer.
- **Cause.** [A failure went on to the next resolver](phones-miss-the-gateways-other-resolvers.md), and the list holds the stub's upstreams too.
- **Fix.** After a failure it asks only those that the machine's own programs would.
- **Cost.** None.
- **Test.** `TestAQueryDoesNotGoBehindAStubThatHasFailedIt` in `internal/device/tunnel/resolver`.
