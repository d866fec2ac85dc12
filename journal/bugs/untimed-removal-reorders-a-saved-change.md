# An opener logged a saved change behind a later one

- **Found by** a sweep of fresh seeds, and then repeated on the real programs by a model.
- **How it showed.** A dark site saved a removal and then an edit. Only the order reached the office, whose tool queued the removal behind a later change. The site's entries then arrived with one vote each, and the next opener logged the later change first. All admins were honest.
- **Cause.** A removal that is made from an order has no time, and was taken for the earlier proposal. It was moved up with all that it was queued behind.
- **Fix.** An opener carries the proposal that the carry order puts first, and moves nothing else for it.
- **Cost.** None measured.
- **Test.** `TestAnUntimedRemovalTakesNoLaterChangeAheadOfASavedOne` in `internal/core/signer`.
- **A false alarm beside it.** The simulator called a change lost whose parent had its votes but never its denials, and so was never saved. The check now counts denials too. That holds in honest runs as well, and is no wider than the rule: an opener is saved only with k votes and n−k+1 denials of each drop, and a child only behind a saved parent. The check counts every denial that was ever signed, delivered or not, so it excuses only what no device could have saved.
