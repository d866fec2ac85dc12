# A rule that had ended kept a plain address ambiguous

- **Found by** a tester (a model) of clients and connectors.
- **How it showed.** A vendor's time at one clinic's 192.168.1.50 had ended. When it got time at another's, that address was refused as ambiguous.
- **Cause.** `policy.Touches` counts every rule, and a layout followed only the log.
- **Fix.** A layout also follows the ends that its device has seen pass. A subnet whose rules have all ended stays guarded, and gives way to one with a rule that lasts.
- **Cost.** An address can start to lead to another clinic by the clock alone. The prompt for the later rule has no date, and says that the address "goes to whichever is left once the others are not allowed". A rule that has yet to start still counts, and so does any at a device of release 9ee9c0cb.
- **Test.** `TestARuleThatHasEndedLeavesAPlainAddressToTheOneThatLasts` in `core/policy`.
