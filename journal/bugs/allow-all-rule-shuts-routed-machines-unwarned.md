# A first rule of `any -> any any` shut a clinic's scanners off, unwarned

- **Found by** an independent tester (a model) of the approval page.
- **How it showed.** An open clinic got that rule and one more. Its members lost the routed subnet, and neither the prompt nor the card said so.
- **Cause.** `any` matches no routed machine. [An earlier fix](cards-misstate-what-rules-do.md) had dropped the general warning beside that rule.
- **Fix.** The preview of a network's first rules names each routed subnet that its members no longer reach freely.
- **Cost.** None.
- **Test.** `TestFirstRulesWarnOfTheSubnetsThatTheyShut`.
