# A former subnet could not be released beside a narrower route

- **Found by** an independent tester (a model) of clients and the data path.
- **How it showed.** A PC moved from a clinic that routes a /24 to one that routes a /28 of the same numbers. `local subnet` succeeded, and the rest of its LAN stayed closed.
- **Cause.** A subnet was former only if no present claim overlapped it.
- **Fix.** It is former unless a present claim holds all of it. Releasing it opens only the parts that no present claim holds.
- **Cost.** None.
- **Test.** `TestAFormerSubnetIsReleasedApartFromWhatIsStillRouted` in `internal/device/host/netplan`.
