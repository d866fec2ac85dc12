# A waiting restriction vanished when its device was replaced

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** `pending` no longer listed an `--untag`, and the successor kept the tag.
- **Cause.** The tool judged the change moot by the old key.
- **Fix.** It follows the device first.
- **Cost.** None.
- **Test.** `TestAWaitingRestrictionOutlastsItsDevicesReplacement` in `internal/core/signer`.
