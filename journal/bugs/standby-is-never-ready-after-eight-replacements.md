# A standby is never ready after eight replacements

- **Found by** a model, whose part was not recorded.
- **How it shows.** A gateway that holds eight former keys gives its standby nine. The standby cannot save them, so it is never ready.
- **Cause.** A device keeps at most eight former keys. They travel in one datagram, and each call to a roaming phone is made under every one.
- **Fix.** [Format 6](../format-6.md#the-keys-that-a-phone-dials) records the keys that each phone may dial, and a pair passes on at most eight of those.
- **What is left.** The log does not know the keys of a phone from before format 6. Dropping the oldest could cut off one that is switched off, so the fault stays until `edit --via` records them.
- **Tests.** `keys_test.go` and `known_test.go` in `internal/device/gateway/pair`.
