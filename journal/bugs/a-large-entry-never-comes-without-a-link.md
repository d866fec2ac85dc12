# A large entry never came without a link

**Found by** the developer of the store.

**How it showed.** A device that pulled from a peer with no link stayed behind an entry of over 32 KiB.

**Cause.** The answer did not fit a direct message, and was dropped.

**Fix.** The peer links to the device. There is no new message, so earlier releases are served too.

**Cost.** Up to 60 more links at a peer, for 5 minutes each.

**Test.** `TestALargeEntryComesToADeviceThatHadNoLink` in `internal/core/replica`.
