# A replacement lost its route to another clinic

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** It was signed with its routes, and got none.
- **Cause.** The tool took another clinic's route with the same numbers for a handover.
- **Fix.** It refuses, unless that gateway is in the clinic's own network.
- **Cost.** The other gateway must first leave the shared network.
- **Test.** `TestAReplacementLosesNoSubnetToAnotherClinic` in `internal/core/signer`.
