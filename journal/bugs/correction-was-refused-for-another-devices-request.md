# A correction was refused for another device's request

- **Found by** a tester (a model), with real daemons.
- **How it showed.** Two open requests on one laptop made the helpdesk's undo on another fail. The refusal blamed a good request on a third.
- **Cause.** The check counted the problems of all the delegate's open edits, and named the last.
- **Fix.** It counts only the problems that the correction adds among the requests on its own devices, and names the one in its way.
- **Cost.** None.
- **Test.** `delegate_rejected.txtar`.
