# A Windows service, with no Windows machine

**Problem.** Most of the co-op's laptops run Windows, and qmesh had only been compiled for it. Under Wine it could not be a service, lost its lease at every restart, and gave other users no way to report a theft.
Nothing below has run on real Windows. Where it says what Windows does, that is from Microsoft's interfaces as we know them, and [the checklist](../packaging/msi/README.md) tests it.

## Which boot is this?

A stored lease is measured by uptime within one boot, so a boot needs a name. If two boots share one, a lease grows. If one boot has two, a lease may be lost.

| option | verdict |
|---|---|
| the date minus the uptime | changes whenever the date is set, and repeats after a flat battery |
| the kernel's counter of boots | undocumented, and a restored disk repeats it |
| a random value in a volatile registry key | chosen: Windows never writes it to the disk |

The first design used the user's own hive. An administrator's `status`, with the service stopped, would then have seen another boot and rewritten the lease. So the machine's key comes first.

## How long was it off?

Linux can compare the date with the hardware clock. Windows and macOS cannot, and a system that carries on from a saved time makes days look like seconds.

| option | verdict |
|---|---|
| never trust a reboot | as before. An update's reboot at a dark clinic stops care |
| always trust it | a flat battery may lengthen the lease |
| trust only a long time off | loses the common case, a quick reboot |
| Windows: the boot must come after the recorded shutdown | chosen. After a crash that record is old, and only the lease's own check is left: more time must have passed than the machine has been up |
| macOS: the hardware's own count must be a week older than the boot | chosen. A new or drained Mac loses its lease at reboots for a week |

Fast Startup is a hibernation: the service lives on, and the uptime grows by what the hardware clock says. If that clock went back, the sleep has no length.
Moving the uptime forward would end the lease, but would also move the date by which access expires. So the service names a new boot and restarts, and the rule for reboots decides.
"The clock counted no sleep" lost as a test, since a sleep that is called off looks the same.

## A folder that a user made first

| option | what a user can still do |
|---|---|
| give it a new access list | keep the keys that they planted, and any open handle |
| also check each file's owner | rename in a file that the system owns and they can write |
| keep it only if the machine's registry says that qmesh made it | chosen. Holding it open fails the installation, with the cause |

Access lists used to name the user who made the file. In the service's folder that would have let an administrator's every program read the keys without elevation, so there they name no user.

## Pipes, restarts and the installer

- Only the service has pipes, under the prefix that Windows keeps for administrators. A user's own daemon keeps its socket in a private folder, since any name that it could give a pipe could be taken first.
- The service exits on a failure, and Windows restarts it. Retrying inside the process lost: bbolt's panic on a damaged file leaves it mapped, and nobody could then move it aside.
- The MSI joins only at a first installation or an upgrade. Any user may ask for a repair, and could have passed flags to a program that runs as the system.
- wixl 0.101 put three actions after `InstallServices`, whatever their `After` said, so an upgrade would have removed what it had just installed. They now have numbers.

## What Wine got wrong

| symptom | cause | answer |
|---|---|---|
| the service "does not exist" just after it was made | `wineboot --init` on a new prefix starts two service managers | make the prefix, let it stop, and boot it |
| a user without the Administrators group ran every command | Wine checks no pipe's access list | the test DLL checks it. We had guessed that Wine's server would |
| an upgrade took the guards down | Wine does not set `UPGRADINGPRODUCTCODE` | the story sets it in a removal of its own |
| once in a dozen runs, removing the package left the program | the installer went on while the service was still stopping | an action that waits for the process to end |
| the uptime never starts again | it is the host's | each boot gets a time namespace |
