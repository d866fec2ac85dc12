# The tools answered questions that they had not understood

- **Found by** a model that used the product as an IT lead would.
- **How it showed.** `devices --owner ""` listed everyone, which a leaver script would remove. `why` called a mistyped name, a tag or a person blocked, and exited with 0.
- **Cause.** Only the admins' commands refused empty flags. `why` treated an unknown name as one more obstacle.
- **Fix.** Every command but `up` and `service` refuses an empty flag, and all refuse an empty argument. `why` refuses a name that the log has never had. An address, a whole key or a removed device's name is still a question that it can answer.
- **Test.** `TestNoFlagTakesAnEmptyValue` and `questions.txtar` in `internal/people/cli`.
