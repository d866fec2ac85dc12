# A dark site is posted only once

- **Found by** a tester (a model) of clients and connectors.
- **How it showed.** A webhook got one `site-dark` for a clinic that stayed dark, though the manual says that it is repeated.
- **Cause.** It was a passing event, and only matters that wait were repeated.
- **Fix.** Each alarm for a site is repeated until its end is told, across restarts too. It goes as a routine matter does, after an hour and then up to a day apart, so a dark week takes nothing from the budget for thefts.
- **Cost.** Up to four more posts on the first day, and one a day after that, for each site at most.
- **Test.** `TestADarkSiteIsRepeatedUntilItIsBack` in `device/notify`.
