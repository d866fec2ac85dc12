# A recalled rate held back every short upload on a faster link

**Found by** a tester (a model), with real daemons.

**How it showed.** A tunnel learnt 8 Mbit/s, and the link then became 100 Mbit/s. For an hour each upload of 600 kB took 0.60 s, where 0.06 s was possible. It was never released.

**Cause.** The rate was forgotten only once one upload had climbed to twice as much. A short one ended first, and the next began again from the old rate.

**Fix.** The next upload goes on from where the last had climbed to, unless that one met a queue.

**Cost.** None.

**Test.** `TestShortUploadsOutgrowARecalledRate` in `device/tunnel/shaper`.
