# Running `rules remove` again was refused, and sent nothing

**Found by** an independent tester (a model) of the last mends.

**How it showed.** After `rules remove` at a device that was out of touch, the tool says to run it again at a connected one. There it said that the network had no such rule, though the rule was in force. `rules add`, `set` and `clear`, `admin remove`, `admin add --replace`, `set format` from format 1 and `add --expires 14d` had the same fault, by reading.

**Cause.** A command builds its change on the membership after the admin's own approvals, which hold the first run's effect.

**Fix.** A command that fails there is built again on the membership before each of those approvals. If it then makes that very change, it signs and names it (`Session.Repeated`). A proposal that is still refused names what the device lacks. [Sending that unasked was a bug](mistyped-command-removes-a-device-with-no-prompt.md).

**Cost.** `add` with an expiry that counts from now asks for another time when it is run again. It still fails, and says how to send the first run's change.

**Test.** `admin_again.txtar` in the commands' scripts.

**Tried and dropped.** Handing the signatures over after any refused command. A mistyped `reject` would have sent the very signature that it was meant to keep back.
