package cli

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/daemon"
)

// gatewayKeys returns the keys that this device's phones may know it by, its own first.
func (a *app) gatewayKeys() ([]*ecdh.PrivateKey, error) {
	id, err := store.LoadIdentity(a.state)
	if err != nil {
		return nil, err
	}
	former, err := store.LoadFormerKeys(a.state)
	return append([]*ecdh.PrivateKey{id.TunnelKey()}, former...), err
}

// dialledKeys leaves out of gatewayKeys those that the log says no phone dials.
func (a *app) dialledKeys(ctx context.Context, keys []*ecdh.PrivateKey) ([]*ecdh.PrivateKey, error) {
	svc, err := a.connect()
	if err != nil {
		return nil, err
	}
	defer svc.Close()
	l, err := daemon.LoadLedger(ctx, svc)
	if err != nil {
		return nil, err
	}
	if self, member := l.Roster().ByTunnel(wire.TunnelKeyOf(keys[0])); member {
		if dialled, complete := l.Roster().DialledKeys(l.Roster().Principal(self).Key); complete {
			return store.PickKeys(keys, append([]wire.TunnelKey{self.Tunnel}, dialled...)), nil
		}
	}
	return keys, nil
}

func (a *app) phoneBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the keys that this gateway's phones know it by",
		Long: `Write a new file with the keys that this gateway's phones know it by. Run it once
on each gateway, and keep the file safe elsewhere. "qmesh phone restore" then lets
a replacement answer those phones with no change to their settings.

Whoever has the file can pose as this gateway to its phones. It cannot be used to
join the mesh.`,
		Example: "  qmesh phone backup /media/stick/clinic-a.gateway",
		Args:    operands("FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			keys, err := a.gatewayKeys()
			if err == nil && len(keys) > store.MaxFormerKeys {
				keys, err = a.dialledKeys(cmd.Context(), keys)
			}
			if err != nil {
				return err
			}
			if err := store.CreateFile(args[0], []byte(store.FormatKeys(keys...))); err != nil {
				return err
			}
			giveToCaller(args[0], a.Getenv)
			return nil
		},
	}
}

func (a *app) phoneRestoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "restore FILE",
		Short: "Answer the phones of the gateway that this one replaces",
		Long: `Take the keys from "qmesh phone backup" on an earlier gateway. From its next start
the daemon answers under them too, to the phones that the log puts behind it.
Give this machine the old one's address.

Don't do this if the old gateway was stolen: its thief can pose as it to every
phone that still has its key. Change the phones' settings instead.`,
		Example: "  qmesh phone restore /media/stick/clinic-a.gateway",
		Args:    operands("FILE"),
		RunE: func(_ *cobra.Command, args []string) error {
			text, err := a.readText(args[0])
			if err != nil {
				return err
			}
			restored, err := store.ParseKeys(text)
			if len(restored) == 0 {
				return withNext(fmt.Errorf("%s: %w", args[0], cmp.Or(err, errors.New("it holds no key"))), "give the file that 'qmesh phone backup' wrote")
			}
			keys, err := a.gatewayKeys()
			if err != nil {
				return err
			}
			for _, key := range restored {
				if !slices.ContainsFunc(keys, func(held *ecdh.PrivateKey) bool { return held.Equal(key) }) {
					keys = append(keys, key)
				}
			}
			if err := store.SaveFormerKeys(a.state, keys[1:]); err != nil {
				return err
			}
			a.notef("Restart the daemon if it is running. Then run 'qmesh phone backup' here, since new phones will know this gateway by its own key.")
			return nil
		},
	}
}
