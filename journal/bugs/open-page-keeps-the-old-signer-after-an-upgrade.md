# An open page kept the old signer after an upgrade

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** A tab stayed open through its desk's upgrade and a switch of format. Each tap then failed with `needs-upgrade`.
- **Cause.** The page loads its signer once, and browsers kept that file by its date.
- **Fix.** The desk names its signer, and a page that reconnects to another loads itself again. Browsers keep the file by that name.
- **Cost.** A tab that still runs the fifth release's page must be reloaded by hand, once: nothing that a desk sends makes it do so.
- **Test.** `TestAnOpenPageLoadsItselfAgainAfterAnUpgrade` in `e2e/desks`.
