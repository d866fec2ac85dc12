# Where the time goes among 100,000 daemons

## The questions

The swarm has no tunnels, no disks and no admins, and one machine holds only about 1,000 whole daemons. So only many machines can answer these:

1. The lab now judges each record where it lies, and gives hubs their own cores. Does that work across real machines, as crowded as those of the full run will be? That takes `health-system-6000` on 20 machines of 8 cores.
2. With the hubs' new design, which devices are last among 30,000, and why? That takes 96 machines, which are nearly as crowded as those of the full run.
3. Do 100,000 start, and cut a thief off while their tunnels carry traffic? How far is each phase from its limit? That takes 256 machines, which is all that can be had.
