# `log verify` passed a history that `import` refused

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Of 150 copies of a backup with one bit flipped, 90 were verified, and 85 of those could not restore the voucher.

**Cause.** The audit replays the entries, and never read the file's checkpoint, which an import starts from.

**Fix.** The command also loads the rest of the file into an empty ledger.

**Cost.** It decodes the membership once more.

**Test.** `TestAHistoryThatIsVerifiedCanBeImported` in `internal/people/cli`.
