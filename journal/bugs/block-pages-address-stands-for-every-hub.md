# A block page's address stood for every hub

- **Found by** an independent tester (a model) of clients and proxies.
- **How it showed.** At a site with only a proxy, the resolver gave every outside name one public address. The site missed a removal.
- **Cause.** The daemon kept one name for each address, so it asked the proxy for the same hub whichever it dialled.
- **Fix.** A name whose addresses are all another name's gets a stand-in of its own. The tester's script was lost, so only the test below has shown the fix.
- **Cost.** None.
- **Test.** `TestNamesThatShareABlockPagesAddressAreEachGivenToTheProxy` in `internal/network/transport`.
