# One odd check-in erased a gateway's sightings

- **Found by** an independent tester (a model) of bad input from members.
- **How it showed.** A member named its release as the byte 0xff. Its gateway then did not answer `devices --seen`, and dropped its whole book at the next start.
- **Cause.** The bytes became a string unchecked. `wire.Encode` writes such a string, and `wire.Decode` refuses it.
- **Fix.** `Book.Saw` leaves out a release that is not UTF-8. No other text reaches a device outside CBOR, whose decoder checks it.
- **Test.** `FuzzNoReleaseSpoilsTheBook` in `internal/device/sightings`.
