# Extending a timed rule resets its connections

- **Found by** a tester (a model) of clients and connectors.
- **How it showed.** With rules `until T` and `from T`, every open connection was reset at T.
- **Cause.** The date may be a little ahead, so a rule starts late by that doubt, and ends on time. In between, neither rule was sure to be in force, though one of them had to be.
- **Fix.** A rule starts without that allowance for a flow that an earlier rule allowed up to its start. The guards' rules between routed machines do the same.
- **Cost.** A second pass over the rules for a refused flow, in a network that has a rule with a start.
- **Test.** `TestARuleThatStartsAsAnotherEndsLeavesNoGap` in `core/policy`.
