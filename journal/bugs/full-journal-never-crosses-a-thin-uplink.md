# A full journal never crossed a thin uplink

- **Found by** an independent tester (a model) of the operator's everyday tools.
- **How it showed.** A journal of 310 lines never crossed an idle 256 kbit/s uplink with a 10 kB queue, so six records all lacked the thief's visits.
- **Cause.** The answer left as one burst, which overflowed the queue at every try.
- **Fix.** A device that is asked again sends the answer in paced pieces, and the asker keeps those that come.
- **Cost.** A record takes a few seconds more at such a site. Its gateway must be upgraded too.
- **Test.** `TestALongAnswerCrossesAThinUplink` in `internal/device/canvass`.
