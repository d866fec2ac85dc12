# Any user of a machine could use up its five reports

- **Found by** a model, reading the limits.
- **How it showed.** After five reports by one account, the next user's was refused, and the owner's too.
- **Cause.** The limit is the device's, and the daemon did not know its guests apart.
- **Fix.** It reads each guest's account from the socket. One account may have three open, and guests never file the last. Who filed what is kept in memory, so after a restart that account can file a fourth, and the owner's is still free.
- **Cost.** Without `sudo` a fourth report is refused while the first three wait.
- **Test.** `TestNoUserUsesUpADevicesReports` in `internal/device/daemon`, and `TestAReceptionKnowsWhoCalls` in `internal/device/api`.
