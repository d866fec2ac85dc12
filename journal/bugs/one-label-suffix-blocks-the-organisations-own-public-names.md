# A suffix of one label blocks some public names

**Found by** an independent tester (a model) of the fix for [such a suffix's leak](one-label-suffix-leaks-with-a-search-domain.md), which caused it.

**How it showed.** With the suffix `vpn` and the search domain `moraine.example`, `hub1.vpn.moraine.example` does not resolve.

**Cause.** That is the query that a mesh name becomes when the search domain is added.

**Fix.** None at first.

**Cost.** Such names fail.

**Test.** `TestASuffixOfOneLabelStaysOffTheLANWithASearchDomain` shows the drop.

**Tried, or left.** Undoing the fix would send every mesh name to the LAN again, where a wildcard takes the connection. That is worse.

**Second attempt, which fixed it.** A mesh name has two labels before the suffix, so the filter now passes a name with fewer, and systemd-resolved is told only of each network's names.
That costs 192 more rules for each search domain. `TestASuffixOfOneLabelLeavesPublicNamesToSystemdResolved` and the test above show it.
A public name with two labels or more there is still dropped: matching each of 140 networks at each offset would take 20,000 rules for each search domain.
