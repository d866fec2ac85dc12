# A rebuilt gateway's phones stayed cut off, and nothing said why

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A gateway that had replaced another was rebuilt from its `identity`. Its phones never came back, and `why` blamed them.

**Cause.** They know it by the earlier gateway's private key, which is only in the file `former-keys`. The runbook said that `identity` was enough.

**Fix.** The mesh must never hold that key, so it cannot be rebuilt. The runbook now restores it, and `status` says so on a rebuilt gateway that has phones, no former keys, and has heard none of them.

**Cost.** The operator must still run `phone restore`.

**Test.** `TestARebuiltGatewaySaysWhatItsPhonesMayLack`.

**Second fix.** `phone restore` now puts the keys into `identity`, so a copy of that is enough (`TestAGatewayThatIsRebuiltFromItsIdentityKeepsItsFormerKeys`). The third release cannot read such an identity.
The warning stays, for a copy that is older than the command.
