# A mesh name leaked over TLS with a search domain

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A name that failed was asked of the LAN as `NAME.hotel.example`, and a wildcard answered.

**Cause.** Only the suffix was claimed.

**Fix.** The link that leads nowhere also claims the suffix with each search domain after it.

**Cost.** A new search domain is covered at the next look, within 5 s.

**Test.** `TestTheClaimCoversSearchDomainsAndIsMadeAgain`.

**Tried, or left.** A LAN's search domain within the suffix outranks the claim, or ties with it, and systemd-resolved then asks both. That only gets a
warning.

**Second fix.** No claim can outrank such a domain for every name, so it is moved from that link to qmesh's own, where it still serves as a search domain. That changes another program's setting, and needs one more right from polkit
where systemd-networkd manages the link, which has not been run. One in `resolved.conf` cannot be moved. `TestASearchDomainWithinTheSuffixIsTakenFromItsLAN` shows it.
