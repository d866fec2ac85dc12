# The proxy was not asked when the LAN answered every name

**Found by** an independent tester (a model) of tunnels and hosts. A laptop's only way out was `HTTPS_PROXY`, and its router answered outside names with its own address. It never got a lease.

**Cause.** A name went to the proxy by a stand-in address only if it failed to resolve, and routes dial no address on the LAN.

**Fix.** A name also gets a stand-in if all its addresses are local or unusable. It costs nothing.

**Test.** `TestANameThatTheLANAnswersItselfIsStillGivenToTheProxy`.
