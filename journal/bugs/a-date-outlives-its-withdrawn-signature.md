# A date outlives its withdrawn signature

**Found by** an independent tester (a model) of changes of the quorum.

**How it shows.** Five admins sign against a device in two false alarms, and all withdraw. The quorum rises to seven. When the same five sign again, the device is removed.

**Cause.** By reading: a signature's date stays when it is withdrawn, and an earlier date stands, so the new signatures count as given under the old quorum.

**Not fixed.** Nothing has been tried yet. Devices judge dates, so a change there must not split a half-upgraded mesh.

**Test.** `e2e/known/five-who-once-withdrew-remove-a-device-at-a-quorum-of-seven.py`.
