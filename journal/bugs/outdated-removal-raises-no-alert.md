# A removal that only one site obeyed raised no alert

- **Found by** an independent tester (a model), on real daemons.
- **How it showed.** Two of three admins removed a phone at a dark site, and were then replaced. After the site returned, the phone still reached every other site, and no admin was told.
- **Cause.** Other devices refuse a closed authority's certificate, and drop retired admins' signatures. So nothing about the removal left the site.
- **Fix.** A device [reports each key that it alone has barred](../outdated-removals.md).
- **Test.** `order_outdated.txtar` in `internal/people/cli`, `outdated_test.go` in `internal/core/reports`, and the simulator's `reported` check.
