# A theft was refused behind 16 removals that were in force

- **Found by** a tester (a model), with real daemons.
- **How it showed.** With the vouchers away, the helpdesk's 17th removal was refused, and nobody was told.
- **Cause.** The quota counted requests that waited only for the log, and the daemon watched only those that it had taken.
- **Fix.** The quota leaves out removals that are in force. One that still meets it is reported at once, and may take the device's last report.
- **Cost.** None. A delegation's uses still bound its requests.
- **Test.** `TestRemovalsThatAreInForceLeaveRoomForATheft`.
