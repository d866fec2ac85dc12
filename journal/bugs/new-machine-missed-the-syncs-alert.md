# A new machine never heard that the sync had stopped

- **Found by** a tester (a model), with real daemons.
- **How it showed.** With one hub, a replacement machine with the webhook raised no alert.
- **Cause.** A delegate's last word was sent once, when a link came up, and the device did not have the delegation yet.
- **Fix.** A device that learns of a delegation, and has no word from it, sends its neighbours an empty alert. They answer an old alert with the latest, as the previous release does too.
- **Cost.** One small message on each link for each new delegation.
- **Test.** `TestADeviceAsksForTheAlertOfADelegateThatIsNewToIt`.
