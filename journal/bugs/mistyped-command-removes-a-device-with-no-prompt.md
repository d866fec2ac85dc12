# A mistyped command removed a device, with no prompt

- **Found by** an independent tester (a model) of the last mends.
- **How it showed.** An admin signed a removal out of touch, four others signed it in the mesh, and the device was found. The first admin mistyped an `edit`. It failed, asked nothing, and handed over the fifth signature.
- **Cause.** [A fix](running-rules-remove-again-is-still-refused-and-sends-nothing.md) had every refused proposal send what the record held and the device lacked. A command that succeeded sent it too, and its prompt did not say so.
- **Fix.** A refused command sends nothing. It names what the device lacks, and the command that sends it. Every prompt names the earlier signatures that will go with it.
- **Cost.** `add` with an expiry that counts from now, run again at a connected device, takes one more command.
- **Test.** `admin_unsent.txtar` in the commands' scripts. The last case of `admin_again.txtar` asked for the silent sending, and now follows the advice.
