# A phone's query went round its gateway's stub

- **Found by** independent testers (models), first by reading and then on real daemons.
- **How it showed.** A gateway's local stub used only TLS. When it took over 2 s or refused, the gateway sent the phone's query to the stub's own server, unencrypted, and gave the phone that unchecked answer.
- **Cause.** [A failure went on to the next resolver](phones-miss-the-gateways-other-resolvers.md), and the list held the stub's upstreams too.
- **Failed attempt.** The first fix stopped only after SERVFAIL, which covered DNSSEC. A stub may also encrypt or filter, and nothing outside it can tell why it is silent.
- **Fix.** The gateway asks only the servers that its own programs would. The last of them gets all of the phone's 4 s, so a slow stub's answer now arrives. On Windows the list leaves out the `fec0::` placeholders, and keeps a link-local server's zone.
- **Cost.** A gateway whose stub is dead fails its phones' queries, as it does its own. A phone then asks its hubs.
- **Windows and macOS** can encrypt DNS inside the system, with no stub to ask, and a gateway there still sent plain DNS to the listed servers. It now uses the look-up that its own programs use. That gives only addresses, so any other question fails, and the phone asks its next server. So do names that the system would broadcast on its LAN. Reading each system's settings to see whether it encrypts was rejected, as a guess that a new setting would outdate. Under Wine the look-up gave an address that only the system knew. It has not run on macOS.
- **Test.** `TestAPhonesQueryGoesOnlyToTheResolverThatItsGatewayUses` in `e2e/guards`, `TestTheSystemsOwnLookUpAnswersOnlyForAddresses` in `internal/device/tunnel/resolver`, and `TestOnlyNameServersThatCanBeDialledAreListed` in `internal/network/netmon`.
