# Three kinds of query left in the clear

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A LAN saw queries to a name server's unique address after a wide `local dns`, reverse look-ups after a large `set range`, and former names after `set suffix`.
- **Cause.** The owner's word came before the test for a mesh address. The filter's 32 reverse zones went to the widest range. Only the present suffix was guarded.
- **Fix.** The tests are in the other order, zones with addresses in use come first, and `qmesh.internal` stays guarded.
- **Cost.** More filter rules in a mesh with its own suffix.
- **Test.** `TestTheOwnersWordTakesNoMeshAddressBeyondTheRouter`, `TestTheReverseZonesOfMembersComeFirst` and `TestTheFirstSuffixStaysGuarded` in `internal/device/host/netplan`.
- **What is left.** Other former suffixes were [guarded later](former-suffix-leaves-unguarded.md).
