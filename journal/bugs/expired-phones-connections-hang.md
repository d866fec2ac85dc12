# An expired phone's connections hung, even after its renewal

- **Found by** an independent tester (a model) of long runs.
- **How it showed.** A stock phone's access expired, and the server's end was closed. An app that only read went on waiting after the access was renewed.
- **Cause.** The gateway sends nothing to a phone that is shut out. After the renewal the connection no longer looked ended, so the reset was never sent. A suspension did the same.
- **Fix.** The gate notes that it owes the reset, and sends it on the phone's return.
- **Cost.** None.
- **What is left.** Until then the phone's apps wait for their own timeouts, as a removed phone's do. The note does not outlast the gateway's restart, and a standby does not share it. No fix was tried for those.
- **Test.** `TestAPhoneThatWasShutOutIsToldOfItsEndedConnectionsOnItsReturn` in `internal/core/policy`.
