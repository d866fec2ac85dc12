# A hung daemon raised no alert through a textfile collector

- **Found by** an independent tester (a model) of the tools outside qmesh.
- **How it showed.** With a hung daemon or a damaged database, `qmesh metrics > qmesh.prom` wrote nothing, so no rule could fire.
- **Cause.** The command printed only a whole status.
- **Fix.** It still fails, and prints `qmesh_running 0`.
- **Cost.** None.
- **Test.** `metrics_unanswered.txtar` in `internal/people/cli`.
