# A returning site's laptops made a hundred needless links to the hubs

**Found by** a model, while it moved the phases of the checks. `TestASiteReturnsThroughAFew` cut its site off at the very instant of a round of checks, and failed at every other instant that was tried.

**How it showed.** Two seconds after its uplink returned, a site of 70 made 95 to 122 new links, where it needs 6. Each is a TLS handshake at a hub, just as the site fetches what it has missed.

**Cause.** While a site is lost, each of its devices chooses any hub that answers, but waits 4 s to dial it, by when the borders should have links. A tick chooses first, and judges the footing afterwards. So in the tick in which the alarm ended, the hubs were still chosen and the long wait no longer applied.

**Fix.** The wait applies until a choice has been made without the alarm. It costs nothing.

**Test.** `TestASiteReturnsThroughAFew` in `overlay` now cuts the site off at four phases. Three of them failed.
