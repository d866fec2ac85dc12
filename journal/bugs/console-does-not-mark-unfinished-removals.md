# The console does not mark unfinished removals

- **Found by** a reviewer (a model) of the fixes to the two pages.
- **How it showed.** A removal that a dark clinic had missed looked just like a complete one once another followed it. The chosen one was green, however far it had got.
- **Cause.** The page counted only the removal that it showed.
- **Fix.** It counts the newest removals in turn, and marks each as complete, unfinished or not counted. An unfinished one is counted again until it is complete, and later ones do not push it off the page. A daemon now drops the inquiry that has gone longest without a look, so this counting does not restart a command's.
- **Ruled out.** Counting every removal: at 9,800 devices each takes about 1 MB, and a daemon keeps the receipts of six, some of which cannot be signed again. Going by a later removal's receipts: orders travel apart, so those prove nothing of an earlier one. A budget of 30,000 came first, but could have pushed the newest receipts out of a sole voucher's 16,384 places.
- **Cost.** Opening Removals gathers up to 16,000 receipts. Older removals say "not counted" until they are chosen, and again after a reload.
- **Test.** `removals_test.go` in `internal/people/console`, `TestTheConsoleMarksEachRemovalThatAClinicHasMissed` in `e2e/desks`, and `TestAnInquiryThatIsWatchedOutlastsManyOthers` in `internal/core/receipt`.
