# A UDP forward on every address answered from the wrong one

- **Found by** an independent tester (a model) of the connectors.
- **How it showed.** With `--forward udp/0.0.0.0:PORT` on a machine with two addresses, a client that called the second reached the service and got no answer.
- **Cause.** The reply named no source, so the kernel chose the first address, and the client's connected socket dropped it.
- **Fix.** The socket learns which address was called, keeps a flow for each, and answers from it. The kernel still chooses for a broadcast, and on Windows, where the library cannot ask.
- **Cost.** A control message with each datagram on such a port.
- **Test.** `TestAPortOnEveryAddressAnswersFromTheOneThatWasCalled` in `internal/device/userspace/proxy`.
