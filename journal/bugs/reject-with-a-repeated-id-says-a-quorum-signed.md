# `reject` with a repeated id said that a quorum had signed

- **Found by** an independent tester (a model) of the log.
- **How it showed.** `qmesh reject ID ID` rejected nothing, and said that the change could not be stopped.
- **Cause.** It took fewer changes than ids to mean that one was logged.
- **Fix.** It looks for an id that names no waiting change.
- **Cost.** None.
- **Test.** `admin_advice.txtar` in the commands' scripts.
