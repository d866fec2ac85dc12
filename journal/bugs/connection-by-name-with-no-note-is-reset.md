# A connection by name that had no note was reset

**Found by** an independent tester (a model) of the fix for [who opened a connection](ports-decide-who-opened-a-connection.md), which caused it.

**How it showed.** The rules let either end call. A gateway restarted without its notes, and a routed machine spoke first on a connection that had been made to its unique address.

**Cause.** The gateway tried the plain address, and passed on the reset that this drew. The code that then tried the other address had gone with the guesses from ports.

**Fix.** For a connection with no note, a first reset under the address that was tried is held back, and the other is tried.

**Cost.** A real reset then takes one more segment.

**Test.** `TestWithNoNoteAGatewayTriesBothAddresses`.
