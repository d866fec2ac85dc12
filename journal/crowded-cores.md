# An order on a machine with no processor to spare

## The problem

Among 30,000 and 100,000 daemons, the last devices in calm were all on machines that had lost half their time to their hosts. An order takes 0.2 ms to obey, and there it lay unread for 0.3 to 2.7 s.

## The choice

The thread that reads orders raises every thread of its process before it asks the runtime for anything, and lowers them before it sleeps.
