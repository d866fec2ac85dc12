# A long list waited at each clinic along tunnels

- **Found by** an independent tester (a model) of the fix for [copies of a long list](mass-removal-drowns-in-copies-of-its-list.md), which caused it.
- **How it showed.** With the hubs down, a removal of 140 devices took 18 s for each tunnel between clinics.
- **Cause.** The tunnel's end left the list to its sources on the LAN, to which nobody had offered it.
- **Fix.** A device waits only for a list that a hub offers, and only for its gateway and for borders that a hub answers.
- **Cost.** Each tunnel's end at a site may draw its own copy.
- **Test.** `TestALongListThatNoHubOffersIsNotLeftToTheGateway` in `internal/core/replica`.
