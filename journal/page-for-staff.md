# A page for staff

## The problem

A theft starts with a nurse. A model that played one was given a terminal, and had to know the device's name. The daemon already had a socket for the machine's other users, which reports a device and imports an order.

## Who serves it

| way | why not, or why |
|---|---|
| The daemon, on a fixed port | The menu would only need a link. But every daemon would listen for ever, any user could take the port first, and a link in a menu holds no secret. The daemon would not know which user reports, which its quotas need. And a dead daemon would show the browser's own error |
| A tray program | It needs a toolkit for each system, and runs all day |
| **A process of the user's own, started by the menu** | Kept. It has only a guest's rights, so a fault in it gives nothing away. An idle daemon gains no listener, goroutine or timer |

It ends ten minutes after the last request. A hidden tab's timers run about once a minute, so a shorter wait would close pages that are still open.

## Other sites

It uses the console's two rules. A request to a DNS name is refused, which stops rebinding. Data needs a token in a header, which no other site can send without a preflight that is never granted. Framing is forbidden too.
A test in Chromium tries all three from a site that has even been given the token.

The link passes through a command line, where other users of the machine can read it. They gain nothing but the chance to spend that user's three reports, since each can open a page of their own. Writing the link to a private file would not work with browsers that are confined, such as Ubuntu's.

## What a guest may see

A guest could already list the names of its own site's devices, and report anyone's only device by the owner's name. It now also sees those owners, because "phone-17" means nothing to a nurse. Part of a name finds nobody at another site, so one receptionist's login does not list 9,800 staff.
The search runs in the page's process. It has its own rate limit in the daemon, or a nurse who searched twenty times could not then report.

## Windows

- **Found under Wine.** An open page kept the program's file in use, so an upgrade ended with 3010, "restart needed". The uninstaller now sets an event on which each page waits. Ending every process of the program was the other way, but that includes an admin's agent.
- Cobra refuses to run a program that Explorer has started, which the Start menu is. That came from reading it, since Wine's `start` is no Explorer.
- The program is a console program, so its shortcut opens a window. The page closes that once the browser has its link. A second program with no console would have doubled the MSI.
