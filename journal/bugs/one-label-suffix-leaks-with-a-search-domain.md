# A suffix of one label leaked with a search domain

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** After `set suffix internal`, mesh names went to the LAN with its search domain added.

**Cause.** The filter matched one label only at the end of a name.

**Fix.** It also matches it before each search domain.

**Cost.** 155 more rules for each search domain, with such a suffix only.

**Test.** `TestASuffixOfOneLabelStaysOffTheLANWithASearchDomain`.
