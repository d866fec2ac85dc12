# A worn disk

## The problem

A clinic's gateway runs from an SD card. When the card wears out, Linux mounts it read-only. A running daemon carried on as with a full disk,
but at the next start it exited with "read-only file system", and the clinic's scanners and phones had no way into the mesh.
An independent tester (a model) showed that with a read-only bind mount.

## What the device may trust

The card holds a lease that is good for up to 48 hours, and a stamp that says it is no copy. Both are from the moment at which it failed.
Every key that the device has barred since is missing, and nothing could be written to say so. A full disk differs: it still takes a
write in place, and a deletion.

| option | why not |
|---|---|
| start as with a full disk, on the stored lease | A thief on the LAN pulls the plug and the uplink, and is served until the lease ends |
| start lapsed | A lapsed voucher still serves its own site, which is where the thief is |
| copy the database into memory or `/run`, and work there | The device would then call entries saved, and cast seal votes that a power cut erases |
| **open the file for reading, count it as restored, and let every commit fail** | chosen |

The last needs no new rule. A restored device already opens no tunnel until a lease shows that it has caught up, and a vote already waits for its sync.
The cost is that a worn gateway that restarts with no uplink serves nobody until a file is carried out and back.
Its unsaved writes also stay in memory. How fast they grow over weeks was not measured.

A card can also stay mounted for writing and fail each write with EIO. The database rewrites one header page at each start anyway,
so the result of that write decides, for both errors. Only EROFS was tried on a real file system.

bbolt's own read-only mode takes a shared lock, so a command could open the database beside the daemon and take a removal that never
reached the gate. So bbolt is not told: it gets a file that is open for reading, and locks it as usual. When the disk is mounted for writing again,
the descriptor is replaced in place. Otherwise the daemon would go on saving nothing, and its next start would trust the old lease.

## How commands reach it

The socket lives in the state directory, whose permissions guard it. Without one, `status` could not say what is wrong, and no admin could remove a device there.

An abstract socket needs no disk, and can ask the kernel who calls. But root in a container that shares the host's network would pass that check
with no access to the directory. Having the caller pass an open descriptor of the directory as proof is worse: while the daemon is down, such a process could take the
socket's name and collect the descriptor. So the spare socket is a file under `/run/qmesh`, which only root or the service can make. It also serves a full XFS disk, where commands used to wait for room.

## What is left

If the reboot itself mends the file system, the device finds a sound disk with a good lease and no trace of what it forgot. It asks its neighbours before it opens
a tunnel, as at any start, and otherwise the lease bounds the harm. No design can record a failure on a disk that takes no write.
