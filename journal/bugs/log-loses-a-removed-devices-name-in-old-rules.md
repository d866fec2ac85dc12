# `log` loses a removed device's name in old rules

- **Found by** an independent tester (a model) of the pages, alerts and audit.
- **How it showed.** Once a device was removed, an old entry's rule for it showed only the start of its key.
- **Cause.** A rule was printed so that it could be typed again, which takes a key for a device that is no member.
- **Fix.** A description of a change gives the name. Its line has the key too, as it always had.
- **Cost.** None.
- **Test.** `TestAnOldRuleReadsTheSameOnceItsDeviceIsRemoved`.
