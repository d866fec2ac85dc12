# A search for an owner found no device

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** Both pages answered "No device matches", as if a leaver had none.
- **Cause.** The search was never given the owner.
- **Fix.** It matches owners in any case, and both pages show them.
- **Cost.** None.
- **Test.** `TestASearchFindsAnOwnersDevices` in `internal/people/console` and `internal/people/desk/wallet`.
