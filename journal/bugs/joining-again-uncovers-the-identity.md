# A repeated `join` showed the device's keys to a running desk

- **Found by** an independent tester (a model).
- **Cause.** The desk's service hides `identity` with a mount. `join` and `phone restore` replaced that file by renaming, which makes the kernel drop the mount. The temporary file was never hidden at all.
- **Fix.** The identity is rewritten within its file. The new line first goes past the end, so a crash at any byte leaves a whole one.
- **Test.** `identity_test.go` in `internal/base/store`.
