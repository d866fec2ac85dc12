# A key under a passphrase is lost with its browser's storage

**Found by** a model, reading the limits. No real Safari has been tried.

**How it shows.** The admin needs a new key, which the others must seat.

**Cause.** The browser holds the only copy. The page asks for lasting storage, which a browser may refuse.

**Still open.** Two ways were weighed, and neither was built. A copy at the desk must be given to a browser that has only the passphrase, so anyone could guess at it over the internet, and whoever took the desk's disk could do so offline.
To make no such key without lasting storage would shut out the phones that have no passkeys, for which it exists.

**Test.** `known_test.go` in `internal/people/desk`, which is expected to fail.
