# Restarted hubs took a minute to find roaming phones

- **Found by** a model, with 2,800 stock phones on two hubs that restarted together.
- **How it showed.** 13 of the 200 roaming phones were silent for over 35 s, and the last for 49 s. Another run took 73 s.
- **Cause.** A keepalive names its lost session only by an index, which was a keyed hash of the phone's key. A hub compared it with every phone's, so it allowed itself 50 such searches a second, and fewer for an address whose search had found nothing.
  But 2,800 phones send 187 keepalives a second. And a roaming phone's keepalives for its gateway find nothing, so one phone shut out the others behind its carrier's address.
- **Second cause,** from reading. With 32 handshakes waiting, a hub answered a phone's response with a cookie. The app repeats no response, so that phone waited for its next keepalive.
- **Fix.** The index is now the first three bytes of the phone's key and one of salt, in a 32-bit cipher. A hub reads it back with 16 hashes however many phones there are, so it needs no budget. The first response from the address that a call went to needs no cookie.
  Indexes that the sixth release made still take the old search, so the restart that upgrades a hub is as slow as before.
- **Result.** The median went from 13 s to 8 s, and the worst from 49 s to 16 s, in one run each on a busy machine. A phone sends a keepalive every 15 s, and that is the limit.
- **Not chosen.** A table of every phone's 256 indexes keeps the old format, but takes 2 KB a phone. Fewer salts would let anyone on the way follow a phone from network to network.
- **Tests.** `TestNoOtherKeepalivesKeepALostPhoneWaiting` and `TestAnAnswerToACallNeedsNoCookie` in `internal/device/gateway/roam`.
