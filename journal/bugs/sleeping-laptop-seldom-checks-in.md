# A laptop that mostly sleeps seldom checked in

- **Found by** an independent tester (a model) of the helpdesk's work, by reading.
- **How it showed.** It was not run on a real laptop. One that is awake for ten minutes a day would call its gateway every 144 days, so `--unseen 60d` could list it.
- **Cause.** The daily timer does not count sleep on Linux.
- **Fix.** A device also checks in within a minute of waking, once it has slept for an hour.
- **Cost.** One datagram each way after such a sleep.
- **Test.** `TestADeviceChecksInOnceAfterANightsSleep` in `daemon`.
