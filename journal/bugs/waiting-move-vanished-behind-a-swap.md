# A waiting move vanished behind the helpdesk's swap

- **Found by** an independent tester (a model) of gateways.
- **How it showed.** An admin moved a laptop out of its only network at an offline desk, while the helpdesk replaced that laptop. `pending` then said that nothing waited, and the successor stayed in the old clinic.
- **Cause.** The tool hides a change that would do nothing. It tried the change without its revision, and such a change may not take a device's last network.
- **Fix.** `Roster.Reflects` edits members as the log would.
- **Cost.** None.
- **Test.** `TestAChangeThatHasComeToTakeADevicesLastNetworkStillWaits`.
