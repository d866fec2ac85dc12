# An edit landed ahead of its device, and was dropped

- **Found by** the project's own notes, and shown on the real programs by an independent tester (a model).
- **How it showed.** An admin with a slow clock took a tag from a device whose addition waited. The entry had the edit first, and the tag stayed.
- **Cause.** The planner sorted changes by their proposers' clocks alone.
- **Fix.** A change stays behind the addition of any device that it names.
- **Cost.** None.
- **Test.** `TestAnEditFollowsItsDeviceWhateverTheClocksSay` in `internal/core/signer`.
