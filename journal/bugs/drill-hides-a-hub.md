# A drill hid a hub behind a forwarded port

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** The router forwarded the hub's port to the shared address. After a drill other sites lost the hub, and served a removed laptop.

**Cause.** The lead never moved back.

**Fix.** A gateway that is a voucher, has an `--endpoint` and has no public address takes the lead back after 10 s of being ready. Forwarding the port from the standby was weighed and not built: NAT there hides callers' addresses, which hole punching needs, and without it the router rewrites the answers.

**Cost.** One more takeover after each of that gateway's outages. The hub is still out of reach while it runs but cannot lead. Both machines need this release.

**Test.** `TestOnlyAHubBehindAForwardedPortTakesTheLeadBack` in `internal/device/gateway/pair`.
