# The tool could not read a device whose disk had yet to take an approved entry

- **Found by** the simulator, in seed 130008256 of `TestRestores`, on `honest-speech`.
- **How it showed.** A device that was behind took an entry with one vote, which saved it. Until its disk had synced, every admin's command there failed with `missing-parent`, so none could sign a removal. On a full disk that would last.
- **Cause.** A snapshot leaves out an entry that is saved only in memory. It still held the approvals of that entry's change, which a reader takes for damage.
- **Fix.** The snapshot holds only the approvals of the entries that it shows.
- **Test.** The seed, in `TestSeedsWithRestoresThatOnceFailed`.
