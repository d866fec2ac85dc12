# A laptop with a proxy never dialled directly

- **Found by** an independent tester (a model) of clients.
- **How it showed.** Away from its clinic's proxy, on a network that blocks UDP, a laptop reached no hub.
- **Cause.** With `HTTPS_PROXY` set, each TCP dial went only to the proxy.
- **Fix.** The daemon also dials the peer once the connection to the proxy has failed, or has taken 3 s. A proxy that answers and refuses is not gone round.
- **Second fix.** A new tester showed a firewall's block page winning that race against a slow proxy. The direct connection is now used only once the proxy's has failed.
- **Cost.** A silent proxy makes each connection take 6 s. While a proxy is down, its firewall sees direct dials.
- **Test.** `TestALaptopDialsDirectlyOnlyIfItsProxyIsOutOfReach` in `internal/network/transport`.
