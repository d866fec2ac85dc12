# The page for staff misled in six ways

- **Found by** an independent tester (a model).
- **How it showed.** It said "Connected" for 30 s after the uplink was cut. A repeated report used up one of a user's three, and the search showed no report or removal. A visitor was found only by the owner's exact text. A mistyped line spoiled its correction, and a dash in `qmesh–order` was not read. A report to a paused daemon was "Not reported", and then arrived. The box took more than a report holds.
- **Cause.** The page went by the links, which outlive the uplink. The other cases had not been thought of.
- **Fix.** "Connected" needs another site's answer within the last few seconds. The three reports are on three devices. A visitor is found by the whole name or number, whatever its accents. A damaged line gives way to a sound one that has four fifths of it.
- **Cost.** An open page asks up to eight vouchers every 4 to 6 s. One user can fill the four reports that a computer's ordinary users share, if one of those is a repeat.
- **Test.** The tests of `internal/people/staffpage`, `TestARepeatedReportLeavesRoomForOtherThefts`, `TestAMistypedLineGivesWayOnlyToItsCorrection`, and the staff page's test in `e2e/desks`.
