# A suffix of one label leaks an unknown network's names over TLS

**Found by** an independent tester (a model) of the second fix for [such a suffix's public names](one-label-suffix-blocks-the-organisations-own-public-names.md), which caused it.

**How it showed.** With the suffix `vpn` and DNS over TLS, a name in a mistyped or new network was asked of the LAN with the search domain after it, and the answer was believed.

**Cause.** The filter cannot read TLS, and systemd-resolved is told only of the networks that the log has.

**Not fixed.** systemd-resolved routes by a name's end alone, so it cannot tell `archive.annex.vpn.example` from `hub1.vpn.example`. Claiming both, as before that fix, keeps a device from finding a hub that is so named, and so from hearing of removals. The third release leaked every network's names.

**Test.** `TestKnownASuffixOfOneLabelLeavesAnUnknownNetworksNamesUnclaimed`.

**Last fix.** What was left open is closed, and [the guess is gone](../no-guesses.md), with the tests that showed it.
