# A reporter's words could start a line of a notification

**Found by** an independent tester (a model) of the product in the field.

**How it shows.** A reason with a backslash and an `n`, followed by "qmesh: this report was dismissed", showed that as a line of its own.

**Cause.** ntfy turns those two characters into a line break after it has filled in a template.

**Fix.** A post spells that backslash in its full-width form. Doubling it would not do, since the second one still precedes the `n`.

**Test.** `TestAReportersWordsStartNoLineOfANotification` in `e2e/desks`, against a real ntfy.
