# A page that sleeps through its desk's upgrade keeps the old signer

- **Found by** an independent tester (a model) of the clients and pages.
- **How it showed.** A phone slept while its desk was upgraded and the log switched format. Each tap on a theft then failed, until a reload by hand.
- **Cause.** [The earlier fix](open-page-keeps-the-old-signer-after-an-upgrade.md) asked which signer the desk had only after a request had failed.
- **Fix.** Every state names the signer.
- **Cost.** None.
- **Test.** `TestAPageThatMissedNoAnswerLoadsItselfAgainAfterAnUpgrade` in `e2e/desks`.
