# Carried grants were spent while a laptop caught up

- **Found by** an independent tester (a model) of catching up.
- **How it showed.** The vouchers had changed. A laptop on a slow link took 25 s to fetch the membership, and stayed lapsed.
- **Cause.** It dropped the grants of signers that it did not know yet, and the gateway sent them only four times.
- **Fix.** For a lease, the gateway answers every request with the carried grants, unless it renews in the ordinary way again.
- **Wrong turn.** At first the gateway took its own carried lease for an ordinary renewal, and so stopped answering at once.
- **Cost.** M more datagrams on a dark site's LAN for each request.
- **Test.** `TestCarriedGrantsWaitForADeviceThatCannotCountThemYet` in `internal/core/lease`.
