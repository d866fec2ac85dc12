# A proxy's later addresses were never tried

- **Found by** an independent tester (a model) of pages and proxies.
- **How it showed.** A clinic's only way out was two proxies under one name, each with an IPv6 and an IPv4 address. Once IPv6 to them was dropped, the clinic missed a removal, though `curl` still got out.
- **Cause.** The addresses were dialled in turn, for 4 s each, and the whole dial had 6 s.
- **Fix.** They are dialled side by side, each at most 250 ms after the last, and all in the first half of the time. Go's own dialler does not serve, since the guards may stop the resolver that it uses.
- **Cost.** A proxy that is slow to answer may get a second connection, which is closed at once. An address that refuses delays the next by up to 250 ms.
- **Test.** `TestSilentAddressesOfAProxyDoNotHideALiveOne` in `internal/network/transport`.
