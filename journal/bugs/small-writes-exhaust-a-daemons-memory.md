# Small writes exhausted a daemon's memory

- **Found by** an independent tester (a model) of stress, and another of the data path.
- **How it showed.** One phone's unread DNS answers killed a daemon of 768 MB. Forty streams of small samples took a userspace gateway to 490 MB in an outage.
- **Cause.** gVisor keeps each write as a segment, and its buffer counts only the payload.
- **Fix.** A connection's buffer follows the size of its writes. The name server has the least buffers, resets a connection that does not take its last answers, and bounds connections for each phone and for this device. The two runs now peak at 37 and 52 MB.
- **Cost.** A phone gets 16 DNS connections. The 257th from a device's own programs ends the oldest.
- **Test.** `TestUnreadAnswersTakeLittleMemory` and `TestANewConnectionDisplacesTheOldest` in `internal/device/tunnel/resolver`, and `TestSmallWritesInAnOutageTakeLittleMemory` in `usernet`.
