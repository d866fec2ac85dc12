# A site that had helped another could not be renewed by it

- **Found by** an independent tester (a model) of catching up.
- **How it showed.** A branch was renewed by a file carried to a clinic. Within a lease the clinic went dark and carried a file to the branch, which ignored the request.
- **Cause.** The import stopped once it had found the branch's own old renewal in the file.
- **Fix.** An import handles a file's renewals and its request separately. At a connected device, an outdated renewal beside a request is a note and no error.
- **Test.** `TestASiteThatHelpedAnotherIsRenewedByIt` in `internal/core/replica`.
