# A QR image overwrote an admin's key

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `order DEVICE --png admin1.key` replaced the key with an image, where `export` refuses.

**Cause.** The rule against replacing another kind of file was written into `export` alone.

**Fix.** `mayReplace` serves both, and `phone show --png` with them.

**Cost.** None.

**Test.** `order_progress.txtar` in the commands' scripts.
