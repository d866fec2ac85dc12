# A removal waited behind a video on a TCP connection with no proxy

- **Found by** an independent tester (a model) of hubs and links.
- **How it showed.** A laptop that passes only TCP 443 downloaded a file, and then got a video. Its line fell from 50 Mbit/s to 128 kbit/s, and it heard of a removal after 38 to 44 s. Where the hub shared the port with a web server, a fall to 256 kbit/s made that up to 87 s.
- **Cause.** The hub's kernel, or the web server, held hundreds of kilobytes ahead of the order. Only a connection through `HTTPS_PROXY` had a window and a second connection for tunnels.
- **Fix.** [Every connection has both](../proxies.md#every-connection-later). The dialler begins them and a hub of release 9ee9c0cb answers, so the laptop's upgrade is the one that counts. The two cases took 6.2 and 1.7 s.
- **Cost.** Two acks of 19 bytes when a connection opens. A busy caller costs its hub one more TLS handshake and descriptor. Where a second connection is refused, tunnels get 32 KiB in each round trip, which is 2.6 Mbit/s at 100 ms.
- **Tests.** In `internal/network/transport`, the proxy in `TestNoOrderOrLeaseWaitsInAProxyWhenItsLinkCollapses` is now one that neither end knows of. See also `TestAnOrderWaitsLittleWhereASecondConnectionIsRefused`, `TestAStreamThatCarriesLittleHasNoSecondConnection` and `TestABulkConnectionTakesNoPlaceAndHasNoneOfItsOwn`.
