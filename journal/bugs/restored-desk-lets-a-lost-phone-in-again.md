# A restored desk lets a lost phone in again

- **Found by** an independent tester (a model) of the clients and pages, by reading.
- **How it showed.** In a test, a desk's directory was restored from before `--new-browser`. The lost phone's token opened the page again. Signing still takes its passkey or passphrase.
- **Cause.** Shutting a browser out is a fact of that one disk. The log learns of the loss only when the admins replace the key, and a desk that holds that entry gives the phone nothing but its own locked key and record.
- **Fix.** None. The backup is the same whether or not the phone was lost afterwards.
- **Ruled out, by argument.** Refusing every browser after a restore stops that admin's answers to thefts, and the `recover` that ends it would let the same phone in. Telling other devices takes a new signed message, which a quorum's replacement already is.
- **Cost.** Run `--new-browser` again after such a restore.
- **Test.** `known_test.go` in `internal/people/desk`, which is expected to show it.
