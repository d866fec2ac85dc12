# An export at a restored voucher destroyed the newer history

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** The only voucher was restored, and its nightly `export --history` replaced the only copy of the later entries, a removal among them.
- **Cause.** `export` replaced any earlier export without reading it.
- **Fix.** A history, or any export of a restored device, replaces no file that holds more of the same log. The error says to import it.
- **Cost.** Such an export first reads the old file.
- **Test.** The script `export_restored`.
