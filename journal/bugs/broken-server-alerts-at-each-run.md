# One broken directory server raised a new alert at each run

- **Found by** an independent tester (a model).
- **How it showed.** With StartTLS, four runs made four posts to the webhook.
- **Cause.** The error held the connection's own port, as text that could not be unwrapped. That of an expired certificate holds the time.
- **Fix.** If a server's failure differs from the standing alert only in its numbers, that alert is repeated.
- **Test.** `TestAFailureIsTheSameFromAnotherPort`.
