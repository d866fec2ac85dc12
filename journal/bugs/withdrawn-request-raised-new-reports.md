# A withdrawn request went on raising reports

- **Found by** a tester (a model), with real daemons.
- **How it showed.** After the sync had withdrawn a request, the daemon reported that its other devices' owners had left.
- **Cause.** The daemon watched a stalled removal until the device was cut off or reported, whatever became of the request.
- **Fix.** It stops once the whole request is withdrawn or rejected. Dismissing one report leaves the other devices watched, since one of them may be stolen.
- **Cost.** None.
- **Test.** `TestARequestThatIsTakenBackRaisesNoReport`.
