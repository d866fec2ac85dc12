# A restored desk let a lost phone in again

- **Found by** an independent tester (a model) of the clients and pages, by reading.
- **How it showed.** In a test, a desk's directory was restored from before `--new-browser`. The lost phone's token opened the page again. Signing still took its passkey or passphrase.
- **Cause.** Shutting a browser out is a fact of that one disk, and the backup is the same whether or not the phone was lost afterwards.
- **Fix.** The pairing and the link each have a stamp, so the desk can tell a copy. A copy admits nobody and prints a new link. That link either pairs a new key, or lets the old key's browser back in, which must show its own token too. A lost phone has the token and not the link.
- **Ruled out, by argument.** Forgetting the key, as `--new-browser` does. If one restore or move reaches most desks, no quorum is left to enrol the new keys, and the log stops for good. Sharing the vault's stamp fails too, since catching up and `recover` renew that one without the admin.
- **Cost.** After a restore that admin answers no theft until they have the link. A snapshot of the whole disk keeps the stamps, so it is still taken for the original.
- **Tests.** `admission_test.go` in `internal/people/desk`, and `page_restored_test.go` in `e2e/desks`.
