# Hubs decoded the whole log after a large removal

- **Found by** profiles of 22 hubs among 30,000 daemons.
- **How it showed.** Just after a removal of 300, the hubs spent 10 s between them decoding old entries, and held their replicas meanwhile. That is when the removal's entry, and the next theft's signatures, need them.
- **Cause.** A removed gateway that calls is told of its removal. The roster remembers the places of the last 256 removed devices, so any other that called had the hub read the log to learn whether it had been a gateway. That decoded every member of every enrolment, in steps of 50 entries of any size.
- **Fix.** The hub skims each entry, and decodes only the members that have routes or a gateway. A step ends after 1 MB, and the reading starts 2 s after the device's first call. A notice that is already at hand reads nothing.
- **A wrong first fix** noted who was a gateway as each removal was accepted, and read nothing. It missed [a gateway that had lost its route first](gateway-that-lost-its-route-first-is-never-told.md).
- **Cost.** The skimming knows the numbers of seven fields.
- **Tests.** `TestAHubDecodesNoLaptopToLearnWhoWasAGateway` in `internal/core/replica`, and `TestASkimmedChangeKeepsAllThatShowsAGateway` in `internal/core/roster`.
