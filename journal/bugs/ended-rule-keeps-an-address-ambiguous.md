# A rule that has ended keeps a plain address ambiguous

This is still open, and no fix was tried.

- **Found by** a tester (a model) of clients and connectors.
- **How it shows.** A vendor's time at one clinic's 192.168.1.50 has ended. When it gets time at another's, that address is refused as ambiguous. The prompt warns of it, and removing the old rule mends it.
- **Cause,** by reading. `policy.Touches` counts every rule, since a layout follows only the log.
- **What a fix needs.** The layout could leave out the rules whose end the device has seen. An address would then start to lead to another clinic by the clock alone, with no prompt. So the prompts must learn the date too, and announce that when the later rule is signed.
