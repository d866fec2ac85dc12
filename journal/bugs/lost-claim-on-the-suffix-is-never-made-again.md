# A lost claim on the suffix was never made again

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** After `resolvectl revert`, mesh names went to the LAN over TLS.

**Cause.** Only the link was checked, and not its settings.

**Fix.** The settings are read back every 10 s.

**Cost.** Four runs of `resolvectl` in that time. Names can leak until the next look.

**Test.** `TestTheClaimCoversSearchDomainsAndIsMadeAgain`.
