# A file renewed nobody while a mass removal waited

- **Found by** an independent tester (a model) of the reach of removals.
- **How it showed.** Grants were signed while a removal of over 64 devices waited. Its entry then landed, or the site heard of one more removal by text, and none of the grants counted.
- **Cause.** Such a grant names the list by a digest, and counted only at a device whose own list was equal.
- **Fix.** The list travels in the file, and the gateway hands it to its devices in parts. The grant counts wherever all of those keys are barred.
- **Ruled out.** Remembering past digests: a site that hears the text first never holds exactly that list. A new field in the file: the fifth release would refuse the whole file.
- **Cost.** 69 bytes in the file for each key of such a list, for each site that it renews.
- **Tests.** `TestCarriedGrantsThatNameALongListCountWhereMoreIsBarred` in `internal/core/lease`, and `TestAFileRenewsASiteThatHearsOfOneMoreRemovalThanALongList` in `internal/core/replica`.
