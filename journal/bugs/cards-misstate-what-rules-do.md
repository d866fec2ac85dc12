# Cards misstated what some rules do

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** `except:vendors` read as "with addresses in except:vendors". `any -> any any` warned that it blocks all other traffic, on the command line too. Two waiting changes moved a plain address to another clinic's machine, and no card said so.
- **Cause.** The page's words had no case for `except`. The warning never looked at the new rules. Only the command line asked what changes do together.
- **Fix.** Each is now worded or asked.
- **Cost.** The desk previews each change to rules or routes against the others that wait.
- **Test.** `words_test.go` in `internal/people/desk/wallet`.
