# A desk kept a test authority's certificate

**Found by** an independent tester (a model) of the outside services.

**How it showed.** Run again with the real authority, the desk never asked it.

**Cause.** All authorities shared one cache, which goes by the name alone.

**Fix.** Each has its own. What an earlier release kept is taken for the first that is named, so that an upgrade orders nothing.

**Cost.** A trial that was made under an earlier release must be deleted by hand.

**Test.** `TestEachAuthorityHasItsOwnCertificate` in `internal/people/desk`.
