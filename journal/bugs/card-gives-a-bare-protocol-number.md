# A card gives a bare protocol number

- **Found by** a developer (a model), comparing the cards' words with each form of rule.
- **How it showed.** A rule for all of protocol 47 read "over 47", which passes for one port.
- **Cause.** The words had no case for a number.
- **Fix.** It reads "over IP protocol 47".
- **Cost.** None.
- **Test.** `TestThePageWordsRulesTruly` in `e2e/desks`.
