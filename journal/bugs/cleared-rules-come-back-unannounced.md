# Cleared rules came back unannounced

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** A `rules add` that had waited through a `rules clear` and new rules brought the cleared ones back, and no prompt said so.
- **Cause.** That is how concurrent changes merge, but it was noted only while the network was still open.
- **Fix.** The prompt, `pending ID` and the page name each rule that comes back.
- **Cost.** The log's own notes do not, since every device checks those and they cannot change within a format.
- **Test.** `TestThePromptNamesTheRulesThatComeBack` in `internal/core/signer`.
