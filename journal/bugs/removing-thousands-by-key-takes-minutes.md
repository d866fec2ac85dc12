# Removing thousands of devices by key took minutes

- **Found by** an independent tester (a model) of the log.
- **How it showed.** `remove --from` with 30,000 keys gave no prompt in 170 s.
- **Cause.** Each key was compared with every member, as the start of a key is.
- **Fix.** A whole key is looked up. The start of one still takes a walk.
- **Test.** `TestAWholeKeyIsFoundWithoutAWalk`.
