# `--unseen` listed laptops that were in use on another LAN

- **Found by** an independent tester (a model) of the fixes to reports and records.
- **How it showed.** Six laptops worked at an annex, and `--unseen 60s` listed them all.
- **Cause.** Away from its gateway a device only checks in daily. That day was allowed for by the device's home network, and not by where it was.
- **Fix.** A gateway notes which devices were last on its LAN, and allows every other the day. While its uplink is down it counts no silence for those. A device checks in when it leaves a LAN.
- **Cost.** A check-in for each move. A laptop that was never seen is listed a day later. The fifth release cannot read the new book, and starts an empty one. A laptop of the fifth release that moves while it runs can still be listed, for periods under a day.
- **Test.** `TestTimeInWhichUseWouldGoUnnoticedIsNotUnseen` in `internal/device/sightings`. The check-in after a move has no test.
