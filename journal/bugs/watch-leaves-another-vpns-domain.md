# The watch left another VPN a domain within the suffix

**Found by** an independent tester (a model) of [the fix for a restore](restore-unguards-the-meshs-names.md), which caused it. It was never released.

**How it showed.** With the daemon stopped, another VPN's resolver was asked for mesh names over TLS, and believed.

**Cause.** The watch took every TUN link for a starting daemon's.

**Fix.** It does so only once a daemon's guards are up, which they are before it claims the suffix.

**Cost.** None.

**Test.** `TestTheWatchTakesADomainWithinTheSuffixFromAnotherVPN`.
