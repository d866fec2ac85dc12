# The third release's `why` called a lapsed, upgraded server a closed port

- **Found by** an independent tester (a model) of a half upgraded mesh.
- **How it showed.** The server had `--expose` and no lease. `why` at a laptop of the third release said that the flow gets through and nothing listens.
- **Cause.** An earlier fix added a field to a finding, and that release drops a whole message with a field that it does not know.
- **Fix.** An inquiry names the last field that its sender reads, in a field that earlier releases know and pass over. The answer has no later one. The tunnel's messages have no other new field.
- **Cost.** Two bytes in an inquiry.
- **Test.** None now: the check and its test went with the support for that release. An inquiry still names the field, because the fourth release reads it.
