# Signatures never met over a tunnel

- **Found by** an independent tester (a model) of removals.
- **How it showed.** With the hubs down, three admins signed a removal at a clinic and two at a server, and a tunnel in use joined the two. The thief was still in after 60 s. Likewise, two withdrawals never ended a suspension.
- **Cause.** Only checks crossed a tunnel, and they compare barred and suspended keys. Both ends agreed on those, so neither opened a link.
- **Fix.** A device that has been out of touch for 16 s links to its partners off site in turn. Such a link carries everything, and makes light devices follow proposals. Adding loose signatures to the digest was rejected: light devices hold none, so they would always differ.
- **Cost.** In an outage, one link for each tunnel in use between sites. A device opens at most one in 3 s.
- **Test.** `TestTunnelsCarryLinksOnlyWhileTheHubsAreGone` in `internal/network/overlay`.
