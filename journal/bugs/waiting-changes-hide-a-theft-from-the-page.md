# Many waiting changes hid a theft

- **Found by** independent testers (models), of the pages and under stress.
- **How it showed.** With 280 changes to pairs' routes waiting, a theft's card had not come after 60 s, and the advised `approve --all` took 129 s.
- **Cause.** [An earlier fix](cards-misstate-what-rules-do.md) previewed each card against every other change. Every two changes of routes were also applied in both orders, to look for conflicts.
- **A first fix** checked only a few cards at a time past 50 changes. It missed the conflicts, and could leave a theft's replacement unchecked.
- **Fix.** [Removals come first](../thefts-and-the-queue.md), and the rest is compared only with what it can touch.
- **Test.** `long_queue_test.go` in `internal/core/signer`, `checks_test.go` in `internal/people/desk/wallet`, and `admin_removals_first.txtar` in `internal/people/cli`.
