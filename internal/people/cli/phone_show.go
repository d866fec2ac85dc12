package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/device/gateway/phone"
)

// roamingFormat is the log's format once every device can serve a phone that roams, and its look-ups.
const roamingFormat = 4

// phoneOptions say how phones' configurations are made and shown.
type phoneOptions struct {
	phone.Options
	inside, outside, noNames, text bool
	code                           qrOptions
	// chosen holds each gateway's endpoint.
	chosen map[wire.Key]string
	hubs   map[wire.Key][]phone.Hub
}

func (a *app) phoneShowCommand() *cobra.Command {
	o := phoneOptions{chosen: map[wire.Key]string{}, hubs: map[wire.Key][]phone.Hub{}}
	var dir string
	cmd := &cobra.Command{
		Use:   "show {FILE... | DEVICE}",
		Short: "Draw the QR code of an enrolled phone",
		Long: `Draw the configuration of an enrolled phone as a QR code for the WireGuard app.
The code holds the phone's private key, as FILE does. Delete FILE after the scan.
One code works on the clinic's Wi-Fi, and through two hubs anywhere else.

Given a phone's name instead, print the settings to change in the app after the
phone has moved to another gateway, or its gateway was stolen. "qmesh edit PHONE
--via GATEWAY" then records that it has them. A standby has its gateway's key, so
if that was stolen, first replace the gateway.`,
		Example: `  qmesh phone show clinic-a-phone-3.phone
  qmesh phone show clinic-a-phone-3.phone --wg-quick > wg0.conf
  qmesh phone show phones/*.phone --png-dir codes`,
		Args: operands("FILE..."),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
			if len(args) > 1 && dir == "" {
				return usagef("several phones need --png-dir")
			}
			l, err := daemon.LoadLedger(ctx, svc)
			if err == nil && dir != "" {
				err = a.makeDir(dir)
			}
			if err != nil {
				return err
			}
			o.Coming = a.comingSubnets(l)
			if len(args) == 1 && dir == "" {
				return a.showPhone(ctx, svc, l, args[0], o)
			}
			failed := 0
			for _, arg := range args {
				o.code.png = filepath.Join(dir, strings.TrimSuffix(filepath.Base(arg), ".phone")+".png")
				if err := a.showPhone(ctx, svc, l, arg, o); err != nil {
					a.notef("%s: %v", arg, err)
					failed++
				}
			}
			if failed > 0 {
				return fmt.Errorf("%d of %d phones have no code", failed, len(args))
			}
			return nil
		}),
	}
	cmd.Flags().StringVar(&o.Endpoint, "endpoint", "", "reach the gateway only at this `HOST:PORT`")
	cmd.Flags().BoolVar(&o.inside, "inside", false, "reach the gateway only on its LAN, for a phone that never leaves the clinic")
	cmd.Flags().BoolVar(&o.noNames, "no-names", false, "send no DNS through the mesh, so the phone cannot resolve the mesh's names")
	cmd.Flags().BoolVar(&o.HubNames, "hub-dns", false, "ask the hubs for names too, so that DNS outlives the gateway; a stolen hub can then lie to the phone")
	cmd.Flags().BoolVar(&o.outside, "outside", false, "reach the gateway only at the address that it announces to other sites")
	cmd.Flags().BoolVar(&o.OwnSubnets, "own-subnets", false, "leave out the private addresses that no rule opens yet; the phone sends to those in the clear")
	cmd.Flags().StringVar(&o.DNS, "dns", "", "the `ADDRESS` of a resolver outside the mesh, for when the gateway does not answer")
	cmd.Flags().BoolVar(&o.text, "text", false, "print the app's configuration file instead")
	cmd.Flags().BoolVar(&o.ForWGQuick, "wg-quick", false, "print a file for wg-quick on Linux instead")
	cmd.Flags().StringVar(&dir, "png-dir", "", "write each QR code to NAME.png in a `DIR`ectory")
	o.code.pngFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("endpoint", "inside", "outside")
	cmd.MarkFlagsMutuallyExclusive("hub-dns", "no-names")
	cmd.MarkFlagsMutuallyExclusive("png-dir", "png", "text", "wg-quick")
	return cmd
}

// showPhone shows the whole configuration of the phone whose key is in a file, or else the settings of a named one.
func (a *app) showPhone(ctx context.Context, svc api.Service, l *chain.Ledger, arg string, o phoneOptions) error {
	r := l.Roster()
	var m *roster.Member
	key, err := a.readPhoneKey(arg)
	if device := strings.TrimSuffix(arg, ".phone"); errors.Is(err, fs.ErrNotExist) && policy.Candidates(r, device) != nil {
		m, err = a.findDevice(r, device)
	} else if err == nil {
		m, _ = r.ByTunnel(wire.TunnelKeyOf(key))
	}
	switch {
	case err != nil:
		return err
	case m == nil || l.Barred(m.Key):
		return withNext(errors.New("this phone is not a member: it still waits for approval, or was removed"), "see 'qmesh pending'")
	case !m.Phone():
		return fmt.Errorf("%s runs qmesh, and needs no settings", m.Name)
	case l.Barred(m.Via):
		return withNext(fmt.Errorf("its gateway %s is removed, and the log has not moved its phones yet, so the settings would name the removed key", r.Label(m.Via)),
			"try again once 'qmesh pending' no longer lists that removal")
	}
	roams := r.Format() >= roamingFormat && o.Endpoint == "" && !o.inside && !o.outside
	if o.Endpoint, err = a.gatewayEndpoint(ctx, svc, r, m.Via, o); err != nil {
		return err
	}
	if _, chosen := o.hubs[m.Via]; roams && !chosen {
		o.hubs[m.Via] = a.chooseHubs(ctx, svc, l, m.Via, o.Endpoint)
	}
	if o.text && key != nil {
		a.notef("This file is for the app. For wg-quick use --wg-quick: with this one it would send to its Wi-Fi's own subnet in the clear.")
	}
	if o.code.draw = !o.text && !o.ForWGQuick; key == nil {
		a.notef("Without the phone's key there is no QR code. Edit the tunnel in the app, and give it these settings.")
		o.code = qrOptions{}
	}
	o.Hubs, o.Names, o.ForCode = o.hubs[m.Via], r.Format() >= roamingFormat && !o.noNames, o.code.draw || o.code.png != ""
	settings, err := phone.Config(r, m, key, o.Options)
	if err != nil {
		return err
	}
	if settings.Covered > 0 {
		a.notef("To fit the code of %s, wider ranges stand for %d subnets of other clinics. The file from --text lists each one.", m.Name, settings.Covered)
	}
	if o.Names && !settings.Names {
		a.notef("%s will not resolve the mesh's names: with no hub besides its gateway, it would lose all DNS whenever that is out of reach. To give it names, add a second server with --dns ADDRESS.", m.Name)
	} else if settings.Names && !o.HubNames && o.DNS == "" {
		a.notef("%s asks only its gateway for names, and has no DNS while that is out of reach. --hub-dns or --dns ADDRESS adds a server.", m.Name)
	}
	return a.emit(settings.Text, o.code)
}

func (a *app) gatewayEndpoint(ctx context.Context, svc api.Service, r *roster.Roster, gateway wire.Key, o phoneOptions) (string, error) {
	if known := cmp.Or(o.Endpoint, o.chosen[gateway]); known != "" {
		return known, nil
	}
	endpoints, err := svc.Endpoints(ctx, gateway.String())
	if m, ok := r.Member(gateway); ok && len(m.Shared) > 0 && !o.outside {
		return sharedEndpoint(ctx, svc, r, m, endpoints)
	}
	if err != nil && !o.outside {
		return "", withNext(fmt.Errorf("the gateway's address on its LAN is not known here: %w", err), "or pass --outside or --endpoint HOST:PORT")
	}
	ranked := phone.Rank(endpoints.Announced, endpoints.Own, o.outside)
	if len(ranked) == 0 {
		return "", withNext(errors.Join(errors.New("the gateway's address is not known here"), err), "pass --endpoint HOST:PORT")
	}
	if o.chosen[gateway] = ranked[0]; len(ranked) > 1 {
		a.notef("Phones will look for %s at %s. It also has %s: --endpoint chooses another.", r.Label(gateway), ranked[0], strings.Join(ranked[1:], ", "))
	}
	return ranked[0], nil
}

// sharedEndpoint returns the address that a gateway shares with its standby, and the port that either listens on there.
func sharedEndpoint(ctx context.Context, svc api.Service, r *roster.Roster, gateway *roster.Member, known api.Endpoints) (string, error) {
	if standby, ok := r.Standby(gateway.Key); ok {
		more, _ := svc.Endpoints(ctx, standby.Key.String()) // the gateway's may do
		known.Own = slices.Concat(known.Own, more.Own)
	}
	for _, own := range known.Own {
		if gateway.Routing(own.Addr()) {
			return netip.AddrPortFrom(gateway.Shared[0], own.Port()).String(), nil
		}
	}
	return "", withNext(errors.New("the gateway's port is not known here"), "pass --endpoint %s:PORT", gateway.Shared[0])
}
