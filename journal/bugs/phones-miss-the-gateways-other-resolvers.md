# Phones missed the gateway's other resolvers

- **Found by** an independent tester (a model) of field use.
- **How it showed.** Phones resolved nothing where the resolver had an IPv6 address, or the first one refused.
- **Cause.** Only IPv4 resolvers were listed, and any answer ended the search.
- **Fix.** All are listed, and a refusal or failure goes on to the next.
- **Cost.** None.
- **Test.** `TestAQueryGoesOnPastAResolverThatRefuses` in `internal/device/tunnel/resolver`, and `TestAnIPv6NameServerIsListed` in `internal/network/netmon`.
