# A phone's query went round its gateway's stub

- **Found by** independent testers (models), first by reading and then on real daemons.
- **How it showed.** A gateway's local stub used only TLS. When it took over 2 s or refused, the gateway sent the phone's query to the stub's own server, unencrypted, and gave the phone that unchecked answer.
- **Cause.** [A failure went on to the next resolver](phones-miss-the-gateways-other-resolvers.md), and the list held the stub's upstreams too.
- **Failed attempt.** The first fix stopped only after SERVFAIL, which covered DNSSEC. A stub may also encrypt or filter, and nothing outside it can tell why it is silent.
- **Fix.** The gateway asks only the servers that its own programs would. The last of them gets all of the phone's 4 s, so a slow stub's answer now arrives. On Windows the list leaves out the `fec0::` placeholders, and keeps a link-local server's zone.
- **Cost.** A gateway whose stub is dead fails its phones' queries, as it does its own. A phone then asks its hubs.
- **What is left.** Windows and macOS can encrypt DNS inside the system, with no stub to ask. A gateway there sends phones' queries to the listed servers as plain DNS.
- **Test.** `TestAPhonesQueryGoesOnlyToTheResolverThatItsGatewayUses` in `e2e/guards`, and `TestOnlyNameServersThatCanBeDialledAreListed` in `internal/network/netmon`.
