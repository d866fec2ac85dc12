package cli

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/gateway/phone"
	"qmesh/internal/people/inventory"
)

const phoneKeysHelp = "the `DIR`ectory for phones' keys, as NAME.phone. One that is there is used as it is"

func (a *app) phoneCommand() *cobra.Command {
	return family("phone", "Enrol a device that has only the stock WireGuard app",
		`Enrol a phone that runs only the stock WireGuard app. It reaches the mesh through
one gateway, and relies on that gateway to verify the log. "qmesh add --csv"
enrols many at once.`, a.phoneAddCommand(), a.phoneShowCommand(), a.phoneBackupCommand(), a.phoneRestoreCommand())
}

func (a *app) phoneAddCommand() *cobra.Command {
	var row inventory.Row
	var file, replace string
	cmd := a.signing(&cobra.Command{
		Use:   "add NAME --via GATEWAY",
		Short: "Make a phone's key and propose adding it",
		Long: `Make a WireGuard key for a phone, keep it in a file, and propose adding the phone.
Once the change is accepted, "qmesh phone show" draws its QR code. For many
phones, see "qmesh add --help".`,
		Example: "  qmesh phone add clinic-a-phone-3 --via clinic-a-gateway --tag reception --key admin1.key",
		Args:    operands("NAME"),
	}, func(ctx context.Context, s *sitting, args []string) error {
		row.Name = args[0]
		gateway, err := a.findDevice(s.view.Roster(), row.Via)
		if err = errors.Join(err, roster.CheckName(row.Name), checkUnlikeKeys(s.view.Roster(), row.Name)); err != nil {
			return err
		}
		if _, err := parseExpiry(row.Expires, time.Now()); err != nil {
			return err
		}
		m, err := fillMember(roster.Member{}, row, inventory.Row{})
		if err != nil {
			return err
		}
		if len(m.Networks) == 0 && replace == "" {
			m.Networks = gateway.Networks[:1]
		}
		file = cmp.Or(file, m.Name+".phone")
		fresh := phoneKeys{}
		if err := a.makePhone(&m, gateway, file, fresh); err != nil {
			return err
		}
		row.Replace = replace
		if accepted := s.ledger.Roster(); accepted.Has(m.Key) && (&rollout{sitting: s}).skips(accepted, row, &m) { // a delegate's rerun
			a.notef("The log has %s already. Run 'qmesh phone show %s' and scan the code.", m.Name, file)
			return nil
		}
		c := roster.Change{Add: []roster.Member{m}}
		if replace != "" {
			if _, err := s.replacing(ctx, &c, replace, &c.Add[0], false); err != nil {
				return err
			}
		}
		if err = s.proposeWithKeys(ctx, c, fresh); err == nil {
			a.notef("Once it is accepted, run 'qmesh phone show %s' and scan the code.", file)
		}
		return err
	})
	cmd.Flags().StringVar(&row.Via, "via", "", "the `GATEWAY` that the phone connects to")
	cmd.Flags().StringSliceVar(&row.Networks, "network", nil, "the phone's `NET`work; repeatable (default: the gateway's home network)")
	cmd.Flags().StringSliceVar(&row.Tags, "tag", nil, "a `TAG` for access rules; repeatable")
	cmd.Flags().StringVar(&file, "out", "", "the `FILE` for the phone's key, used as it is if it exists (default NAME.phone)")
	cmd.Flags().StringVar(&replace, "replace", "", replaceHelp)
	cmd.Flags().StringVar(&row.Expires, "expires", "", expiresHelp)
	cmd.Flags().StringVar(&row.Owner, "owner", "", ownerHelp)
	cmd.MarkFlagsMutuallyExclusive("expires", "replace")
	require(cmd, "via")
	return cmd
}

// phoneKeys holds new keys by their files, which are not written until the change is known to be sound.
type phoneKeys map[string]*ecdh.PrivateKey

// makePhone makes m a phone, with the key in a file or else a fresh one.
func (a *app) makePhone(m, gateway *roster.Member, file string, fresh phoneKeys) error {
	if a.planted(file) {
		return withNext(fmt.Errorf("another user put %s in a shared folder, and so knows its key", file), "keep phones' keys in a folder of your own")
	}
	key, err := a.readPhoneKey(file)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = phone.NewKey()
		fresh[file] = key
	}
	if err != nil {
		return err
	}
	m.Via, m.Tunnel = gateway.Key, wire.TunnelKeyOf(key)
	m.Key = roster.PhoneKey(m.Tunnel)
	return nil
}

// rowPhone reads a row of an inventory that is a phone, once the rows of the other devices are in the change.
func (o *rollout) rowPhone(approved *roster.Roster, row inventory.Row, listed []roster.Member) (roster.Member, error) {
	m, err := fillMember(roster.Member{}, row, o.defaults)
	if err = cmp.Or(err, roster.CheckName(m.Name)); err != nil { // before it names a file
		return m, err
	}
	gateway, err := o.gateway(approved, strings.ToLower(row.Via), listed)
	if err != nil {
		return m, err
	}
	if len(m.Networks) == 0 && len(gateway.Networks) > 0 && row.Replace == "" {
		m.Networks = gateway.Networks[:1]
	}
	err = o.makePhone(&m, gateway, phoneFile(o.keyDir, m.Name), o.fresh)
	if known, enrolled := approved.ByName(m.Name); enrolled && row.Replace == "" && known.Phone() && known.Via == o.change.Replaced(gateway.Key) {
		m.Via = known.Via // the gateway's replacement moves it
	}
	return m, err
}

// gateway finds a phone's gateway as it will be after the change. For a listed device that an earlier run has enrolled, the log counts and not the row.
func (o *rollout) gateway(approved *roster.Roster, name string, listed []roster.Member) (*roster.Member, error) {
	named := func(m roster.Member) bool { return m.Name == name }
	if i := slices.IndexFunc(o.change.Add[:min(len(listed), len(o.change.Add))], named); i >= 0 {
		added := o.change.Add[i]
		inherited, _ := approved.Place(o.change.Replaced(added.Key))
		added.Networks = slices.DeleteFunc(slices.Concat(inherited.Networks, added.Networks), func(network string) bool { return network == roster.Nowhere })
		return &added, nil
	}
	i := slices.IndexFunc(listed, named)
	if i < 0 {
		return o.findDevice(o.view.Saved(), name)
	}
	if heir, ok := approved.Member(approved.Carrier(listed[i].Key)); ok {
		return heir, nil
	}
	if namesake, ok := approved.ByName(name); ok {
		return namesake, nil
	}
	return &listed[i], nil
}

func phoneFile(dir, name string) string { return filepath.Join(dir, name+".phone") }

// proposeWithKeys saves phones' keys before anything is signed, so that the log never holds a phone whose key is lost.
func (s *sitting) proposeWithKeys(ctx context.Context, c roster.Change, fresh phoneKeys) error {
	item, err := s.check(ctx, signer.Proposal{Change: c})
	if err != nil {
		return err
	}
	for file, key := range fresh {
		if err := s.makeDir(filepath.Dir(file)); err != nil {
			return err
		}
		if err := store.CreateFile(file, []byte(store.FormatKeys(key))); err != nil {
			return err
		}
		giveToCaller(file, s.Getenv)
	}
	return s.publish(ctx, item)
}

// makeDir makes a private directory, unless it exists.
func (a *app) makeDir(dir string) error {
	if exists(dir) {
		return nil
	}
	defer giveToCaller(dir, a.Getenv)
	return os.Mkdir(dir, 0o700)
}

// readPhoneKey reads a private key in the form that "wg genkey" prints.
func (a *app) readPhoneKey(file string) (*ecdh.PrivateKey, error) {
	text, err := a.readText(file)
	if err != nil {
		return nil, err
	}
	keys, _ := store.ParseKeys(text)
	if len(keys) != 1 {
		return nil, withNext(fmt.Errorf("%s is not a WireGuard key", file), "give the file that 'qmesh phone add' wrote")
	}
	return keys[0], nil
}
