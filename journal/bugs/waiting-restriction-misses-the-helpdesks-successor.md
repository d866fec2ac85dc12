# A waiting restriction missed the helpdesk's successor

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** An admin at an offline desk took a laptop out of a clinic and gave it an expiry. The helpdesk reinstalled the laptop meanwhile. `pending` did not list the edit, and once it was approved it did nothing.
- **Cause.** No part of a change passed to a successor that a delegate chose. That rule was meant for grants.
- **Fix.** In format 5, what an edit takes away passes to that successor, as do an earlier expiry and an owner. In format 4 the edit is listed, and the tools ask for it afresh.
- **Cost.** An edit that moves a device to another network only takes the successor out of the old one.
- **Test.** `TestADelegatesReplacementEscapesNoRestrictionThatWaits` in `internal/core/signer`.
