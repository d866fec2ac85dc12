# `visits` said that a running daemon was stopped

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** After four restarts it said "its daemon was stopped" of a time in which it listed visits.

**Cause.** The journal joins its oldest gaps of one cause, and the joined gap kept the words for one.

**Fix.** A stop that may have been joined is shown as `stopped-at-times`. The journal's format and the signed record are as they were.

**Cost.** None.

**Test.** `TestJoinedStopsDoNotSayThatTheDaemonWasStoppedThroughout` in `internal/people/audit`.
