# A torn page could destroy a rewritten identity

**Found by** an independent tester (a model) of storage, by reading. It was not shown on a real disk.

**How it showed.** A standby that takes its gateway's phone keys, or a device with a new invitation, rewrites `identity` in place. In a test, a power cut that tore one page left no key.

**Cause.** The old line and the new one shared a page. The file cannot be replaced, because the desk's service hides it with a mount.

**Fix.** The new line goes first into a page of its own. Both copies fill whole pages, so that the last truncation rewrites none.

**Cost.** A rewritten file is padded to 4 KiB, and needs one free page meanwhile.

**Test.** `TestATornPageWhileAnIdentityIsRewrittenLosesNoKey` in `internal/base/store`.
