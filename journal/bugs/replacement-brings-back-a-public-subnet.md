# A replacement brought back a public subnet that phones did not tunnel

- **Found by** an independent tester (a model) of the log.
- **How it showed.** A dead gateway's public subnet was handed over and released, and a phone was enrolled. `route add` of that subnet was refused, but `add --replace` of the dead gateway routed it again. The phone sent 10 of 10 packets for it in the clear.
- **Cause.** The check saw only the routes that a change spells out, and a replacement inherits its routes.
- **Fix.** `Roster.CheckPhones` judges the roster that a change results in, and the signer calls it, so the approval page does too. A public subnet that would return unnamed is refused even with no phone, because the log itself can leave out only what is named. `phone show` lists what each waiting change results in, in every format.
- **Cost.** The admins first take that subnet off the old gateway, as the refusal says. Format 6 applies an entry as it did, so a tool of 9ee9c0cb can still propose such a replacement.
- **Test.** `phone_subnets_inherited.txtar` in `internal/people/cli`.
