# The lab counted a new device's download as a cut-off

- **Found by** a model, with a scenario of thin uplinks.
- **How it showed.** A kiosk that joined after a removal was said to take 5.3 s to cut the key off. It had no tunnel in that time.
- **Cause.** The checker takes a device's first entry past a removal as its bar, and timed that from when any device had accepted the kiosk.
- **Fix.** A new device is timed from when it accepts its own admission. That is no excuse if it took a packet from the key sooner, or the key tried to connect: a connection that fails may still have got through.
- **Cost.** None to the product. The download shows in the figure `join`.
- **Test.** `TestFetchingTheLogIsNoPartOfACutOff` and `TestANewDeviceIsTimedOnceItCouldHaveATunnel` in `internal/proof/lab/check`, and the scenario `reach/slow-join`.
