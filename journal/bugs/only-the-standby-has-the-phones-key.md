# A pair was ready though only its standby had the phones' key

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** Both machines were replaced, and the one with the restored key became the standby. The next takeover stopped every phone. So did rebuilding a promoted gateway from an old identity file.
- **Cause.** Keys went only from a gateway to its standby.
- **Fix.** Each asks the other. A standby gives only keys that are no member's. At first it gave all but its own, and a new tester showed a reused standby passing on its former clinic's key. It [still did so](reused-standby-passes-on-another-clinics-key.md) with the key of a removed gateway.
- **Cost.** One more message when a gateway starts.
- **Test.** `TestAGatewayGetsThePhonesKeyThatOnlyItsStandbyHas` in `internal/device/gateway/pair`.
