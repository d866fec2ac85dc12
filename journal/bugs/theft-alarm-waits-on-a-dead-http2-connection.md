# A theft alarm waited on a dead HTTP/2 connection

**Found by** an independent tester (a model) of what the code assumes of outside libraries and services.

**How it showed.** A machine that notifies got a new address soon after a post. The next theft was posted 963 s late.

**Cause.** Go's HTTP/2 client cancels only the stream at a timeout, and sends each retry down the same connection.

**Fix.** Each post has a connection of its own.

**Cost.** A TLS handshake for each post.

**Test.** `TestEachPostHasAConnectionOfItsOwn`.
