# Damaged hashes were written back with a good checksum

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** After one flipped bit in the newest tile of entries' hashes, the next entry rewrote the tile with zeros. Nothing was called damaged again, yet no admin could sign there and no device could join from it.

**Cause.** A failed read gave the same as an absent record, and nothing stopped the writes that followed.

**Fix.** Once a read has met damage, the database commits nothing more, and the device behaves as with a full disk and names the damage. The start checks the hashes against the head, which finds a tile that an earlier release rewrote.

**Cost.** A voucher that is damaged casts no seal vote until its database is put aside.

**Test.** `TestLendNamesDamage` and `TestSpoiledHashesWithAGoodChecksumAreNamed`.
