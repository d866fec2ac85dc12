# A theft was not posted while the device's replacement waited

- **Found by** an independent tester (a model) of phones, enrolment and webhooks.
- **How it showed.** `remove X --reason stolen` reached no webhook until the next reminder. The same held beside a planned removal of several devices.
- **Cause.** A matter was named by its keys, and left out if an earlier one had them all.
- **Fix.** Each item that waits is a matter, under its id. A removal's id is that of its keys, so it lasts.
- **Cost.** An order that comes well ahead of its replacement's entry is posted too, and so is each part of a list whose keys were signed apart. The removal's reason is still [lost](../../README.md#known-issues) there, since no entry holds it.
- **Test.** `TestATheftIsAMatterThoughAPlannedChangeRemovesTheDevice` in `internal/device/daemon`.
