# The first phone and a public route showed no conflict

- **Found by** a model that tested the real programs.
- **How it showed.** Both waited at once. The route was void if the phone landed first, and no prompt said so.
- **Cause.** Changes are compared only if they share a subject, and these had none.
- **Fix.** While the mesh has no phone, a change that adds one is compared with each that names addresses which it would not tunnel.
- **Cost.** None once there is a phone.
- **Test.** `TestTheLogTakesNoAddressesThatAPhoneWouldSendToInTheClear` in `internal/core/roster`.
