# The guards hid a proxy's name, and so a removal

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A site whose name server had a routed subnet's numbers could not look up its proxy, and kept serving a removed laptop.
- **Cause.** The proxy's name went to the system's resolver.
- **Fix.** It is looked up as a hub's is.
- **Cost.** None.
- **Test.** `TestAProxysNameIsLookedUpPastTheGuards` in `e2e/guards`.
