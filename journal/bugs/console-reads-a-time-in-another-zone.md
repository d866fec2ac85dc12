# The console read a typed time in another zone than it showed

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** With the gateway in UTC and the browser in Bogotá, a time from History gave "0 allowed" where four devices had access.

**Cause.** The page showed the browser's zone, unlabelled, and the gateway read typed times in its own.

**Fix.** A typed time is in the browser's zone, which each page names.

**Cost.** The program holds the table of zones, about 400 KiB.

**Test.** `TestATypedTimeIsInTheZoneThatThePageShows` in `internal/people/console`.
