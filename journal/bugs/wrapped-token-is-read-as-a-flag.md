# The rest of a wrapped order was read as a flag

- **Found by** a developer (a model), who repeated the tests: `TestANurseReportsATheftAndImportsItsOrderWithoutRoot` failed once in four passes.
- **How it showed.** `qmesh import` refused an order that a shell had split in two, with "unknown shorthand flag". `join` did the same with an invitation.
- **Cause.** One character in 64 of a token is a hyphen, and the second piece began with one.
- **Fix.** Between a token and the next flag, an argument that starts with a hyphen is part of the token, unless it has a flag's shape.
- **Cost.** None. A piece of only hyphens and small letters is still read as a flag, which takes a very short one. Quotes or a file get round that.
- **Test.** `TestATokenMayBeWrappedBeforeAHyphen` in `internal/people/cli`.
