# Replacing both of a pair resets a dark site's connections

This is still open.

- **Found by** an independent tester (a model) of gateways with a standby.
- **How it shows.** A site is cut off through two promotions. On its return its open connection to the scanner is aborted.
- **Failed attempt.** The gate follows only one promotion. Following the whole chain did not help.
- **Cause.** Probably the site hears of both removals before it has the entries, so for a moment the subnet has no gateway.
- **Test.** The script of this name in `e2e/known/testdata/gateway`.
