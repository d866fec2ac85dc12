# Callers behind a web server passed for one site

- **Found by** an independent tester (a model) of hubs and links, from reading.
- **How it showed.** With `--share-tcp`, every caller comes from the web server's address. A congested hub serves one connection for each address first, so it admitted two callers a second, whatever their sites.
- **Cause.** `Handshakes` took a source address for a site.
- **Fix.** No neighbour dials by TCP, so an address on this machine or its LAN is a proxy's, and names no site. In a crowd such a caller waits once, for a second, in which one that has UDP hangs up.
- **Cost.** Such a hub cannot put each site's first connection ahead of its second.
- **Test.** `TestCallersBehindAWebServerAreNotTakenForOneSite` in `internal/network/route`.
