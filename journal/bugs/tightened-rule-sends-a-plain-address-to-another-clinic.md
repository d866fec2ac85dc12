# A tightened rule sent a plain address to another clinic

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A laptop lost the rule for its own clinic's subnet, and its records went to another clinic with the same numbers.
- **Cause.** A subnet competed for its addresses only while a rule allowed it.
- **Fix.** The subnets of a device's own networks always compete. The rules then refuse the packet.
- **Cost.** A device that reached another clinic only because its own subnet was closed to it now needs a name or a unique address.
- **Test.** `TestTakingAccessAwayNeverRedirectsAnAddress` in `internal/core/policy`.
- **What is left.** An address that is ambiguous between two other clinics still goes to the one that remains, and leaving a network or withdrawing a route can still move one. The admins' prompt names each such move. My first version lost one of those prompts, which the property test caught.
