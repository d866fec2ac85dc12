# One long name pushes the console's notes out of view

- **Found by** an independent tester (a model) of the two pages.
- **How it showed.** With a name of 63 letters, the Devices table hid its last column, which says "quarantined" and "expired".
- **Cause.** The first column never wrapped.
- **Fix.** A name wraps past a fixed width.
- **Cost.** None.
- **Test.** `TestALongNameLeavesRoomForTheOtherColumns`.
