# A peer's `qmesh why` crashed a starting daemon

**Found by** an independent tester (a model) of crashes and hangs, in 9 of 60 starts on TUN.

**Cause.** The tunnel answers inquiries from the moment that it opens, and the list of the machine's obstacles was a nil pointer until the interface had first been configured.

**Fix.** The interface is whole when it is opened, with an empty list. It costs nothing. A lead went with it: hints of a newer secret started goroutines without bound.

**Test.** `TestAnInterfaceAnswersAnInquiryBeforeItStarts`. The bound on goroutines has none.
