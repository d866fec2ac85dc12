# A withdrawn route left a scanner waiting

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** After a restart, `route remove` reset an idle connection only at the laptop.
- **Cause.** The gate looked for the scanner's end by an address that no longer led anywhere.
- **Fix.** The note of the connection says that this gateway held that end.
- **Cost.** None.
- **Test.** `TestAWithdrawnRouteResetsItsMachineAfterARestart` in `internal/core/policy`.
- **A failed attempt.** Prompting the scanner was not enough, because the gate also ignored its answer.
