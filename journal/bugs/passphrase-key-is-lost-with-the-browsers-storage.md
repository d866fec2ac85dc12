# A key under a passphrase is lost with its browser's storage

**Found by** a model, reading the limits. No real Safari has been tried.

**How it shows.** The admin needs a new key, which the others must seat.

**Cause.** The browser holds the only copy. The page asks for lasting storage, which a browser may refuse.

**Fix.** The page gives the admin a spare link with a random secret of 122 bits. The desk keeps the locked key sealed with that secret, and gives it to a browser that shows a hash of the secret. A saved link outlasts a site's storage.

Two other ways lost. A copy that the passphrase alone fetches lets anyone guess at it over the internet, and whoever takes the desk's disk can do so offline.
To make no such key without lasting storage would shut out the phones that have no passkeys, for which it exists.

**Cost.** The admin must save the link, and a leaked link is as bad as a lost phone. A key that was made earlier gets its link at its next signature.

**Test.** `TestTheSpareLinkBringsBackAKeyUnderAPassphrase` in `e2e/desks`, which deletes Chromium's database.
