# The console hid that part of a change was not done

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** Nine locums were given a year, and a concurrent change gave one of them a day. History showed the year, and not that it was overruled.
- **Cause.** That line comes last, and History shows eight.
- **Fix.** History marks each such change, outside those lines.
- **Cost.** None.
- **Test.** `TestHistoryNamesWhoDecidedAndNotWhoVoted` in `internal/people/console`.
