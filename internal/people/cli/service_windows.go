package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/windows"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wait"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/guard"
	"qmesh/internal/device/service"
	"qmesh/internal/network/directory"
)

// Files that only the service's state directory has.
const requestFile, crashFile = "request.txt", "crashes.txt"

// preferService gives an administrator the service's directory, and also a user who has none of their own.
func preferService(own string) string {
	if store.ServiceDirClaimed() && (windows.GetCurrentProcessToken().IsElevated() || !exists(own)) {
		return store.ServiceDir()
	}
	return own
}

func (a *app) serviceCommands() []*cobra.Command {
	cmd := &cobra.Command{Use: "service", Short: "Set up the Windows service"}
	cmd.AddCommand(a.serviceSetupCommand(), &cobra.Command{
		Use:    "run",
		Short:  "Run the daemon for the service manager",
		Hidden: true,
		Args:   operands(),
		RunE: a.unattended(func([]string) error {
			err := service.Run(a.serviceDaemon, func(err error) { a.notef("qmesh: %s", failureLine(err)) })
			return withNext(err, "only the service manager runs this, so use 'sc start %s'", service.Name)
		}),
	}, &cobra.Command{
		Use:    "stop",
		Short:  "Stop the service and any page, for the uninstaller",
		Hidden: true,
		Args:   operands(),
		RunE:   a.unattended(func([]string) error { return errors.Join(service.EndWaiters(), service.Stop()) }),
	}, &cobra.Command{
		Use:    "unguard",
		Short:  "Take the guards down for the uninstaller",
		Hidden: true,
		Args:   operands(),
		RunE: a.unattended(func([]string) error {
			a.notef("Uninstalling takes the guards down, and keeps %s. Delete that once the admins have removed this device.", a.state)
			return withNext(guard.Remove(), "run 'qmesh guard --remove' with any copy of the program")
		}),
	})
	return []*cobra.Command{cmd}
}

// unattended makes a command for the service's directory, whose notes and failure also go to the Event Log.
func (a *app) unattended(run func(args []string) error) runFunc {
	return func(_ *cobra.Command, args []string) error {
		if !windows.GetCurrentProcessToken().IsElevated() {
			return errors.New("this needs an administrator; open the terminal with 'Run as administrator'")
		}
		log, err := service.OpenLog()
		if err != nil { // care must not stop for this
			a.notef("WARNING: nothing will reach the Event Log: %v", err)
			log = io.Discard
		}
		console := a.Stderr
		a.state, a.Stderr = store.ServiceDir(), io.MultiWriter(log, console) // a service's console fails, so it comes last
		defer func() { a.Stderr = console }()
		if err = run(args); err != nil {
			_, _ = fmt.Fprintln(log, "qmesh:", safe(failureLine(err)))
		}
		return err
	}
}

func (a *app) serviceSetupCommand() *cobra.Command {
	var invitation, name, code string
	cmd := &cobra.Command{
		Use:   "setup [--invitation INVITATION] [--name DEVICE] [--code CODE] [-- FLAGS...]",
		Short: "Join with the service, or set its flags",
		Long: `The installer runs this. With an invitation it makes this device's keys, unless it
has some, and leaves the request for the admins in ` + requestFile + ` in the service's
directory. With a code the service leaves the request at the hubs.
FLAGS replace the service's flags for "qmesh up", from its next start.`,
		Example: `  qmesh service setup --invitation invitation.txt
  qmesh service setup -- --metrics 127.0.0.1:9747`,
		RunE: a.unattended(func(flags []string) error {
			if _, err := a.serviceFlags(flags); err != nil {
				return usageError{err}
			}
			if name+code != "" && invitation == "" {
				return usagef("a name or a code needs an invitation")
			}
			if err := errors.Join(service.RegisterLog(), service.RestartOnFailure(), a.claimServiceDir()); err != nil {
				return err
			}
			if invitation != "" {
				if err := a.joinService(invitation, name, code); err != nil {
					return err
				}
			}
			if len(flags) == 0 {
				return nil
			}
			return service.SetFlags(flags) // last, since an installation that fails does not take them back
		}),
	}
	cmd.Flags().StringVar(&invitation, "invitation", "", "join by `INVITATION`: the line from 'qmesh invite', or a file that holds it")
	cmd.Flags().StringVar(&name, "name", "", "name this device `DEVICE` (default: the computer's name)")
	cmd.Flags().StringVar(&code, "code", "", codeHelp)
	return cmd
}

// serviceFlags reads flags for "qmesh up". It refuses all that it can without starting a daemon, since nobody watches a service start.
func (a *app) serviceFlags(flags []string) (*upFlags, error) {
	u := new(upFlags)
	up := a.upCommandFor(u)
	err := cmp.Or(up.ParseFlags(flags), up.ValidateArgs(up.Flags().Args()), u.parse(a), u.config.Tunnel.Check())
	for _, address := range []string{u.metrics, u.config.Tunnel.Socks5, u.config.Tunnel.DNS} {
		if address != "" && err == nil {
			err = checkPort(address)
		}
	}
	for _, target := range u.hooks {
		if !strings.Contains(target, "://") && !filepath.IsAbs(target) {
			err = fmt.Errorf("the service starts in another folder, so give --notify the whole path of %.80q", target)
		}
	}
	for _, hook := range u.config.Hooks {
		if !errors.Is(hook.Unread(), fs.ErrNotExist) {
			err = cmp.Or(err, hook.Unread())
		}
	}
	if err = cmp.Or(err, directory.CheckAddrs(u.config.Endpoints)); err != nil {
		return nil, fmt.Errorf("in the service's flags: %w", err)
	}
	return u, nil
}

func checkPort(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	return err
}

func (a *app) claimServiceDir() error {
	aside, err := store.ClaimServiceDir()
	if aside != "" {
		a.notef("WARNING: another user could have changed %s, so it is now %s, and the service has a new folder.", a.state, aside)
	}
	return err
}

func (a *app) joinService(invitation, name, code string) error {
	line, err := a.readInvitation([]string{invitation})
	if err != nil {
		return err
	}
	if id, err := store.LoadIdentity(a.state); err == nil && name != "" && roster.NameOfHost(name) != id.Name {
		return fmt.Errorf("this computer has already joined as %s; leave the name out", id.Name)
	}
	r, err := a.join(line, name, code, nil)
	if err != nil {
		return err
	}
	file := filepath.Join(a.state, requestFile)
	if err := store.WriteFile(file, []byte(r.String()+"\r\n")); err != nil {
		return err
	}
	next := "The service leaves its request at the hubs."
	if code == "" {
		next = "Send " + file + " to an admin."
	}
	a.notef("%s has key %s, for log %s. %s", r.Name, r.Key.Short(), r.Log.Short(), next)
	return nil
}

// serviceDaemon is "qmesh up" with the service's flags, once the machine has joined.
func (a *app) serviceDaemon(ctx context.Context) error {
	if err := a.claimServiceDir(); err != nil {
		return err
	}
	keepCrashes(filepath.Join(a.state, crashFile))
	if identity := filepath.Join(a.state, store.IdentityFile); !exists(identity) {
		a.notef("This computer has not joined a mesh. The service waits for 'qmesh service setup --invitation INVITATION'.")
		for !exists(identity) {
			if wait.For(ctx, time.Second) != nil {
				return nil
			}
		}
	}
	flags, err := service.Flags()
	if err != nil {
		return err
	}
	u, err := a.serviceFlags(flags)
	if err != nil {
		return err
	}
	return a.up(ctx, u)
}

// keepCrashes has a panic written to a file, since a service has no standard error. A full disk must not stop the daemon.
func keepCrashes(name string) {
	const most = 1 << 20
	if info, err := os.Stat(name); err == nil && info.Size() > most {
		_ = os.Remove(name)
	}
	if f, err := os.OpenFile(name, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600); err == nil {
		_ = errors.Join(debug.SetCrashOutput(f, debug.CrashOptions{}), f.Close())
	}
}
