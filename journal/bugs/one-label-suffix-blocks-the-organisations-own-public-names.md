# A suffix of one label blocks some public names

**Found by** an independent tester (a model) of the fix for [such a suffix's leak](one-label-suffix-leaks-with-a-search-domain.md), which caused it.

**How it showed.** With the suffix `vpn` and the search domain `moraine.example`, `hub1.vpn.moraine.example` does not resolve.

**Cause.** That is the query that a mesh name becomes when the search domain is added.

**Fix.** None. The manual says so, and a suffix of two labels avoids it.

**Cost.** Such names fail.

**Test.** `TestASuffixOfOneLabelStaysOffTheLANWithASearchDomain` shows the drop.

**Tried, or left.** Undoing the fix would send every mesh name to the LAN again, where a wildcard takes the connection. That is worse.
