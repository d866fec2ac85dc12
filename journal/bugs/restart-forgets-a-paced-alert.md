# A restart forgot an alert that waited its turn

- **Found by** `directory_notices.txtar`, in one run of CI.
- **How it showed.** A directory sync ran twice in quick succession, and the daemon restarted within 2 s. It then held the first run's alert, so it said that all was well when the second run's was overdue.
- **Cause.** A device passes on a delegate's alerts at most once in 2 s, and stored each only as it passed it on. The test passed whenever its restart came after those 2 s.
- **Fix.** An alert is stored when it is taken. Only the sending is paced.
- **Cost.** A thief with a delegate's key and a member's can make that member's neighbours write a small record for each alert, and sync once a second.
- **Test.** `TestAnAlertThatWaitsToBeSentOutlastsARestart`.
