# A hub that had been deaf took the others for dead

**Found by** a model, in a swarm of 39,764 devices on an overloaded machine. Six hubs stayed without a lease, and nothing was sealed.

**Cause.** An overloaded hub drops the answers to its own checks, and gives up on hubs that are well. It then tried each again only once in 16 s, however many answered. Relays and the panel avoid a silent hub.
In a test with 60 hubs, 39 were still taken to be silent 3 s after the hub could hear again.

**Fix.** An answer from a hub that was given up on pays for checks of two more, unless this hub's neighbours call those silent too. So the doubt ends in a few round trips, and real silence costs nothing.
Any other message that comes straight from a silent hub prompts a check of it, at most once a second.

**Not shown.** The run that found it has not been repeated.

**Tests.** `TestAHubThatWasDeafSoonFindsThatTheOthersAnswer` and `TestASilentHubThatIsHeardOnAnotherChannelIsAskedAtOnce`.
