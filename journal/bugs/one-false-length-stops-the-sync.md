# One member's false length stopped the directory sync

- **Found by** an independent tester (a model) of bad input from members.
- **How it showed.** A leaver's laptop told its hub once that its log had a million entries, and answered no pull. Every `directory sync` at that hub then refused, as "still catching up", so the laptop held up its own removal. `remove --owner`, `policy apply` and `approve --all` ask the same question.
- **Cause.** `Replica.Stats` took `Heard` from the length that any link claimed, and only an answer took a claim back.
- **Fix.** `link.believed` counts a length only from a voucher, or from a peer whose answer has made the log longer within 24 s. Either lapses once the peer has left a pull unanswered for 24 s with no bytes arriving. The device still pulls from whoever claims more.
- **Cost.** `heard` and the metric of lag no longer show a laptop's claim before it has handed over an entry. A voucher that answers and keeps lying can still stop these commands, and a removal by name is not stopped.
- **Test.** `TestALengthThatIsNeverShownIsNotBelieved` in `internal/core/replica`.
