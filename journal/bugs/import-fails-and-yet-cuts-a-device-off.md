# An import failed, and yet cut a device off

**Found by** an independent tester (a model) of the log and the admins' commands.

**How it showed.** A file from a laptop that was one entry behind held a complete order. `import` exited 1 as `older-than-held` and reported nothing taken, though the device was cut off.

**Cause.** The checkpoint's refusal stood for the whole file, and an error reached the command without the outcome.

**Fix.** An older checkpoint is a refusal only if nothing in the file was taken. Any other error names the devices that were cut off all the same.

**Cost.** None.

**Test.** `TestAFileWithAnOlderLogIsTakenForWhatElseItHolds`.
