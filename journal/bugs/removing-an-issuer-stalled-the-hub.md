# Removing a member with many codes stalled the hub

- **Found by** a review and a tester (models).
- **How it showed.** A member had put one key under 30,000 codes. After its removal the hub made no tunnel for over 90 s.
- **Cause.** The sweep copied that key's list for each code, under a lock that the port's reader took.
- **Fix.** The reader only queues, and another goroutine looks in the box. A key has at most 8 slips at a hub.
- **Cost.** One goroutine at each hub that has codes.
- **Test.** `TestThePortsReaderNeverWaitsForTheBox` and `TestOneKeyHasFewSlips`.
