package cli

import (
	"context"
	"crypto/ecdh"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/api"
	"qmesh/internal/daemon"
	"qmesh/internal/policy"
	"qmesh/internal/roster"
	"qmesh/internal/signer"
	"qmesh/internal/store"
	"qmesh/internal/tunnel/phone"
	"qmesh/internal/wire"
)

func (a *app) phoneCommand() *cobra.Command {
	return family("phone", "Enrol a device that has only the stock WireGuard app",
		`Enrol a phone that runs only the stock WireGuard app. It reaches the mesh through
one gateway, and relies on that gateway to verify the log.`, a.phoneAddCommand(), a.phoneShowCommand())
}

func (a *app) phoneAddCommand() *cobra.Command {
	var via, file, replace, expires string
	var m roster.Member
	cmd := a.signing(&cobra.Command{
		Use:   "add NAME --via GATEWAY",
		Short: "Make a phone's key and propose adding it",
		Long: `Make a WireGuard key for a phone, keep it in a file, and propose adding the phone.
Once the change is accepted, "qmesh phone show" draws its QR code.`,
		Example: "  qmesh phone add clinic-a-phone-3 --via clinic-a-gateway --tag reception --key admin1.key",
		Args:    operands("NAME"),
	}, func(ctx context.Context, s *sitting, args []string) error {
		gateway, err := a.findDevice(s.view.Roster(), via)
		if err = errors.Join(err, roster.CheckName(args[0]), checkUnlikeKeys(s.view.Roster(), args[0])); err != nil {
			return err
		}
		if m.Expires, err = firstExpiry(expires, time.Now()); err != nil {
			return err
		}
		if file == "" {
			file = args[0] + ".phone"
		}
		key, err := a.readPhoneKey(file)
		fresh := errors.Is(err, fs.ErrNotExist)
		if fresh {
			key, err = phone.NewKey()
		}
		if err != nil {
			return err
		}
		m.Name, m.Via, m.Tunnel = args[0], gateway.Key, wire.TunnelKey(key.PublicKey().Bytes())
		if m.Key = roster.PhoneKey(m.Tunnel); len(m.Networks) == 0 && replace == "" {
			m.Networks = gateway.Networks[:1]
		}
		c := roster.Change{Add: []roster.Member{m}}
		if replace != "" {
			if _, err := s.replacing(&c, replace); err != nil {
				return err
			}
		}
		item, err := s.prepare(signer.Proposal{Change: c})
		if err == nil && fresh {
			err = store.CreateFile(file, []byte(base64.StdEncoding.EncodeToString(key.Bytes())+"\n"))
			giveToCaller(file, a.Getenv)
		}
		if err == nil {
			err = s.publish(ctx, item)
		}
		if err == nil {
			a.notef("Once it is accepted, run 'qmesh phone show %s' and scan the code.", file)
		}
		return err
	})
	cmd.Flags().StringVar(&via, "via", "", "the `GATEWAY` that the phone connects to")
	cmd.Flags().StringSliceVar(&m.Networks, "network", nil, "the phone's `NET`work; repeatable (default: the gateway's home network)")
	cmd.Flags().StringSliceVar(&m.Tags, "tag", nil, "a `TAG` for access rules; repeatable")
	cmd.Flags().StringVar(&file, "out", "", "the `FILE` for the phone's key, used as it is if it exists (default NAME.phone)")
	cmd.Flags().StringVar(&replace, "replace", "", replaceHelp)
	cmd.Flags().StringVar(&expires, "expires", "", expiresHelp)
	cmd.MarkFlagsMutuallyExclusive("expires", "replace")
	require(cmd, "via")
	return cmd
}

// readPhoneKey reads a private key in the form that "wg genkey" prints.
func (a *app) readPhoneKey(file string) (*ecdh.PrivateKey, error) {
	text, err := a.readText(file)
	if err != nil {
		return nil, err
	}
	raw, _ := base64.StdEncoding.DecodeString(strings.TrimSpace(text)) // a short result fails below
	key, err := ecdh.X25519().NewPrivateKey(raw)
	if err != nil {
		return nil, withNext(fmt.Errorf("%s is not a WireGuard key", file), "give the file that 'qmesh phone add' wrote")
	}
	return key, nil
}

func (a *app) phoneShowCommand() *cobra.Command {
	var endpoint string
	var text bool
	var code qrOptions
	cmd := &cobra.Command{
		Use:   "show {FILE | DEVICE}",
		Short: "Draw the QR code of an enrolled phone",
		Long: `Draw the configuration of an enrolled phone as a QR code for the WireGuard app.
The code holds the phone's private key, as FILE does. Delete FILE after the scan.

Given a phone's name instead, print the settings to change in the app after the
phone has moved to another gateway, or a route or an address range is added.`,
		Example: "  qmesh phone show clinic-a-phone-3.phone\n  qmesh phone show clinic-a-phone-3.phone --text > wg0.conf",
		Args:    operands("FILE"),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
			config, whole, err := a.phoneConfig(ctx, svc, args[0], endpoint)
			if err != nil {
				return err
			}
			if !whole {
				a.notef("Without the phone's key there is no QR code. Edit the tunnel in the app, and give its peer these settings.")
				return a.emit(config, qrOptions{})
			}
			code.draw = !text
			return a.emit(config, code)
		}),
	}
	cmd.Flags().StringVar(&endpoint, "endpoint", "", "the `HOST:PORT` at which the phone reaches its gateway (default: the one it announces)")
	cmd.Flags().BoolVar(&text, "text", false, "print the configuration file instead")
	code.pngFlag(cmd)
	return cmd
}

// phoneConfig returns the whole configuration of the phone whose key is in a file, or else that of a named phone's peer.
func (a *app) phoneConfig(ctx context.Context, svc api.Service, arg, endpoint string) (config string, whole bool, err error) {
	l, err := daemon.LoadLedger(ctx, svc)
	if err != nil {
		return "", false, err
	}
	r := l.Roster()
	var m *roster.Member
	key, err := a.readPhoneKey(arg)
	if device := strings.TrimSuffix(arg, ".phone"); errors.Is(err, fs.ErrNotExist) && policy.Candidates(r, device) != nil {
		m, err = a.findDevice(r, device)
	} else if err == nil {
		m, _ = r.ByTunnel(wire.TunnelKey(key.PublicKey().Bytes()))
	}
	switch {
	case err != nil:
		return "", false, err
	case m == nil || l.Barred(m.Key):
		return "", false, withNext(errors.New("this phone is not a member: it still waits for approval, or was removed"), "see 'qmesh pending'")
	case !m.Phone():
		return "", false, fmt.Errorf("%s runs qmesh, and needs no settings", m.Name)
	}
	if endpoint == "" {
		endpoints, err := svc.Endpoints(ctx, m.Via.String())
		if len(endpoints) == 0 {
			return "", false, withNext(errors.Join(errors.New("the gateway's address is not known here"), err), "pass --endpoint HOST:PORT")
		}
		endpoint = endpoints[0]
	}
	if key == nil {
		config, err = phone.Peer(r, m, endpoint)
	} else {
		config, err = phone.Config(r, key, endpoint)
	}
	return config, key != nil, err
}
