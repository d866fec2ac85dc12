package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/device/enrol"
	"qmesh/internal/people/adminkey"
)

const endpointHelp = "a `HOST:PORT` at which others can reach this device; repeatable"

func (a *app) initCommand() *cobra.Command {
	var (
		o     daemon.InitOptions
		files []string
	)
	cmd := &cobra.Command{
		Use:   "init --admin A.pub [--admin ...] --name DEVICE --network NET --endpoint HOST:PORT",
		Short: "Start a log, with this device as its first voucher",
		Long: `Starts an organisation's log. Run it once, on an always-on machine that others
can reach. First have each admin run "qmesh keygen" and send you the .pub file.`,
		Example: `  qmesh init --admin admin1.pub --admin admin2.pub --admin admin3.pub \
      --name clinic-a-gateway --network clinic-a --endpoint 192.0.2.7:41820`,
		Args: operands(),
		RunE: func(*cobra.Command, []string) (err error) {
			if o.Lease <= 0 {
				return usagef("--lease must be more than 0")
			}
			if o.Admins, err = readAdmins(files); err != nil {
				return err
			}
			n := len(o.Admins)
			if o.Quorum == 0 {
				a.notef("A change will need %d of the %s.", n/2+1, count(n, "admin"))
			} else if o.Quorum <= n/2 || o.Quorum > n {
				return usagef("--quorum must be a majority of the %s, from %d to %d", count(n, "admin"), n/2+1, n)
			}
			o.Name = roster.NameOfHost(o.Name)
			log, err := daemon.Init(a.state, o)
			if err != nil {
				return occupied(err)
			}
			a.notef("Started a log in %s. Run 'qmesh up', then 'qmesh invite'.", a.state)
			started := struct {
				Log wire.Hash `json:"log"`
			}{log}
			return report(a, started, func() { a.printf("%s", log) })
		},
	}
	f := cmd.Flags()
	f.StringArrayVar(&files, "admin", nil, "an admin's public key `FILE`; repeatable")
	f.StringVar(&o.Name, "name", "", nameHelp)
	f.StringVar(&o.Network, "network", "", "put this device in network `NET`")
	f.StringArrayVar(&o.Endpoints, "endpoint", nil, endpointHelp)
	f.IntVar(&o.Quorum, "quorum", 0, "a change needs `K` admins (default: a simple majority)")
	f.DurationVar(&o.Lease, "lease", roster.DefaultLease, "how long a cut-off device keeps all its tunnels")
	f.TextVar(&o.Range, "range", netip.Prefix{}, "take overlay addresses from `PREFIX`, if the default clashes with a LAN")
	f.StringVar(&o.Suffix, "suffix", "", "end mesh names in `DOMAIN`")
	require(cmd, "admin", "name", "network", "endpoint")
	return a.withJSON(cmd)
}

func readAdmins(files []string) ([]roster.Admin, error) {
	var admins []roster.Admin
	for i, file := range files {
		pub, err := adminkey.ReadPublic(file)
		if err != nil {
			return nil, err
		}
		if err := roster.CheckName(pub.Name); err != nil {
			return nil, withNext(fmt.Errorf("%s: %w", file, err), "end the file's line with the admin's name")
		}
		for j, other := range admins {
			if other.Key == pub.Key || other.Name == pub.Name {
				return nil, withNext(fmt.Errorf("%s and %s hold the same key or name", files[j], files[i]), "give each admin once")
			}
		}
		admins = append(admins, roster.Admin{Key: pub.Key, Name: pub.Name})
	}
	return admins, nil
}

func occupied(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return withNext(err, "see it with 'qmesh status', or choose another --state")
	}
	return err
}

func (a *app) inviteCommand() *cobra.Command {
	var csv string
	cmd := a.withJSON(&cobra.Command{
		Use:   "invite [--csv FILE]",
		Short: "Print an invitation for new devices, and give each a one-time code",
		Long: `Prints one line that tells a new device which log to trust and where to find
it. It is reusable and grants nothing, but send it by a path that you trust: a
device believes the invitation that it is given.

With --csv it also writes a secret code into each row of an inventory, for
"qmesh join --code". The hubs take requests under those codes for 30 days. Running
it again keeps and renews the codes in the file, and fills in the empty cells.`,
		Example: "  qmesh invite > invitation.txt\n  qmesh invite --csv inventory.csv > invitation.txt",
		Args:    operands(),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
			if csv != "" {
				return a.inviteByCodes(ctx, svc, csv)
			}
			line, err := svc.Invite(ctx)
			if err != nil {
				return err
			}
			invitation := struct {
				Invitation string `json:"invitation"`
			}{line}
			return report(a, invitation, func() { a.printf("%s", line) })
		}),
	})
	cmd.Flags().StringVar(&csv, "csv", "", "write codes into an inventory `FILE`")
	return cmd
}

func (a *app) joinCommand() *cobra.Command {
	var (
		name, code string
		endpoints  []string
	)
	cmd := &cobra.Command{
		Use:   "join INVITATION [--name DEVICE] [--code CODE]",
		Short: "Make this device's keys, and a request for the admins",
		Long: `Makes this device's keys and prints a one-line request, which holds no secret.
Send it to an admin for "qmesh add". Running it again prints the same request.
INVITATION is the line from "qmesh invite", a file that holds it, or - for
standard input.

With a code from "qmesh invite --csv" there is nothing to send: the request is left
at the hubs. If they are out of reach, "qmesh up" keeps trying. QMESH_CODE can hold
the code, which keeps it out of the list of processes.`,
		Example: `  qmesh join invitation.txt --name clinic-a-laptop > request.txt
  qmesh join invitation.txt --code 7K2M-9XQD-4TRW-B8HN-5CVA-E3ZP
  qmesh join invitation.txt --name clinic-b-gateway --endpoint 198.51.100.4:41820`,
		Args: operands("INVITATION..."),
		RunE: func(cmd *cobra.Command, args []string) error {
			invitation, err := a.readInvitation(args)
			if err != nil {
				return err
			}
			code = cmp.Or(code, a.Getenv("QMESH_CODE"))
			r, err := a.join(invitation, name, code, endpoints)
			if err != nil {
				return occupied(err)
			}
			request := struct {
				Request string          `json:"request"`
				Key     wire.Key        `json:"key"`
				Hubs    *enrol.Progress `json:"hubs,omitempty"`
			}{Request: r.String(), Key: r.Key}
			if code == "" {
				a.notef("%s has key %s, for log %s. Send the request to an admin, and run 'qmesh up'.", r.Name, r.Key.Short(), r.Log.Short())
			} else {
				a.notef("%s has key %s, for log %s.", r.Name, r.Key.Short(), r.Log.Short())
				request.Hubs = a.leaveSlip(cmd.Context())
			}
			return report(a, request, func() { a.printf("%s", request.Request) })
		},
	}
	cmd.Flags().StringVar(&name, "name", "", nameHelp+" (default: the computer's name)")
	cmd.Flags().StringVar(&code, "code", "", codeHelp)
	cmd.Flags().StringArrayVar(&endpoints, "endpoint", nil, endpointHelp)
	return a.withJSON(cmd)
}

// join makes this device unless it exists. The name and the code may be empty.
func (a *app) join(invitation, name, code string, endpoints []string) (roster.Request, error) {
	id, _ := store.LoadIdentity(a.state) // joining reports what is wrong with it, or with an empty name
	computer, _ := os.Hostname()
	if name = roster.NameOfHost(cmp.Or(name, id.Name, computer)); code == "" {
		return daemon.Join(a.state, invitation, name, endpoints)
	}
	return daemon.JoinWithCode(a.state, invitation, name, endpoints, code)
}

const codeHelp = "leave the request at the hubs, under this device's `CODE` from 'qmesh invite --csv'"

const nameHelp = "name this device `DEVICE`; a host's name loses its capitals and its domain"

// readInvitation takes several arguments because a shell splits a wrapped line.
func (a *app) readInvitation(args []string) (string, error) {
	tokens := pastedInvitations(strings.Join(args, " "))
	if len(tokens) == 0 && len(args) == 1 {
		text, err := a.readText(args[0])
		if err != nil {
			return "", withNext(err, "give the line from 'qmesh invite', or a file that holds it")
		}
		tokens = pastedInvitations(text)
	}
	if len(tokens) != 1 {
		return "", withNext(fmt.Errorf("found %s", count(len(tokens), "invitation")), "give one line from 'qmesh invite'")
	}
	return tokens[0], nil
}
