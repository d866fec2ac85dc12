# dhclient's old lease opened a clinic's resolver

**Found by** an independent tester (a model) of the guard for a resolver that is named by hand.

**How it showed.** At a home whose DHCP offered only its router, DNS for the clinic's resolver went in the clear to the home's machine with that address.

**Cause.** dhclient keeps earlier leases in its file, and all were read as the present LAN's offer.

**Fix.** Only a link's last lease counts, while the link is plugged in and has its address. An old lease still shows that the DHCP client is a known one, so the resolver stays closed between leases.

**Cost.** A look at the link's addresses for each such lease, on a machine with a fenced resolver.

**Test.** `TestOnlyALinksLastLeaseCountsAndOnlyWhileItHasTheAddress`. The real dhclient was run by hand.
