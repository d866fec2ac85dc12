# A lapsed clinic's banner comes late after a long stop

- **Found by** an independent tester (a model) of the two pages.
- **How it showed.** A clinic had lapsed, and a voucher was stopped for 110 s while the others restarted. Its console had no banner for 100 s.
- **Cause.** A voucher discards old times, since the site may have renewed unseen. It kept the open alarm, but did not show that.
- **Fix.** A site with an open alarm is dark until it is heard, and the banner says that its leases may have ended.
- **Cost.** A site that came back during the stop shows as dark for the first seconds.
- **Test.** `TestASiteThatWasDarkIsShownAtOnceAfterALongStop`.
