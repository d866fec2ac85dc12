package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/fence"
	"qmesh/internal/network/directory"
)

// InitOptions describes a new log and its first device. A zero value takes the default.
type InitOptions struct {
	Name, Network string
	Endpoints     []string
	Admins        []roster.Admin
	Quorum        int
	Lease         time.Duration
	Range         netip.Prefix
	Suffix        string
}

// Init starts a log whose first voucher is a new device in dir, and returns the log's id.
func Init(dir string, o InitOptions) (wire.Hash, error) {
	if err := directory.CheckAddrs(o.Endpoints); err != nil {
		return wire.Hash{}, err
	}
	id := store.NewIdentity(o.Name, o.Endpoints)
	key := id.Key().Public()
	change := roster.Change{
		Networks:    fence.NewLogsRanges(),
		Add:         []roster.Member{{Key: key, Tunnel: id.TunnelPublic(), Name: o.Name, Networks: []string{o.Network}}},
		AddVouchers: []wire.Key{key},
		AddAdmins:   o.Admins,
		Quorum:      &o.Quorum,
		Lease:       o.Lease,
		Suffix:      o.Suffix,
		Format:      roster.LatestFormat,
	}
	if o.Range.IsValid() {
		change.Networks = []roster.NetworkEdit{{Range: o.Range}}
	}
	rand.Read(change.Nonce[:])
	if _, problems := roster.Empty().Apply(change); len(problems) > 0 {
		return wire.Hash{}, problems[0]
	}
	genesis, err := chain.Genesis(change)
	if err != nil {
		return wire.Hash{}, err
	}
	id.Invitation.Log = genesis.Entry.Header.Hash()
	return id.Invitation.Log, create(dir, id, chain.Bundle{Log: id.Invitation.Log, Records: []chain.Record{genesis}}.Encode())
}

// Join makes a device in dir and returns its request for admission. Repeating
// it gives the same request, and a fresher invitation replaces the first.
func Join(dir, invitation, name string, endpoints []string) (roster.Request, error) {
	in, ranges, err := store.ParseInvitation(invitation)
	if err = errors.Join(err, roster.CheckName(name), directory.CheckAddrs(endpoints)); err != nil {
		return roster.Request{}, err
	}
	id, err := store.LoadIdentity(dir)
	switch {
	case errors.Is(err, store.ErrNoIdentity):
		id = store.NewIdentity(name, endpoints)
		id.Invitation = in
		err = create(dir, id, nil)
	case err != nil:
	case id.Invitation.Log != in.Log:
		err = fmt.Errorf("%w: %s belongs to log %s, and the invitation is to %s; use another --state", wire.ErrForeign, dir, id.Invitation.Log.Short(), in.Log.Short())
	case id.Name != name:
		err = fmt.Errorf("%s already holds the device %s; use another --state", dir, id.Name)
	case len(endpoints) > 0 && !slices.Equal(endpoints, id.Endpoints):
		err = fmt.Errorf("%s has already joined with other endpoints; pass --endpoint to 'qmesh up' instead", dir)
	default:
		err = id.Reinvite(dir, in)
	}
	if err == nil {
		err = fence.SaveInvited(dir, ranges)
	}
	if err != nil {
		return roster.Request{}, err
	}
	return roster.NewRequest(wire.Scope{Log: in.Log}, id.Key(), id.TunnelPublic(), name)
}

// create makes the database with the identity, so that a missing one later means a loss.
// It then stamps the database where it will stay, so that a backup from before the first start is a copy like any other.
func create(dir string, id store.Identity, log []byte) error {
	err := id.Install(dir, func(stage string) error {
		d, err := open(Config{Dir: stage, fresh: true}, diskPatience)
		if err != nil {
			return err
		}
		if log != nil {
			_, err = d.Import(context.Background(), log)
		}
		return errors.Join(err, d.Close())
	})
	if err != nil {
		return err
	}
	db, err := store.Open(filepath.Join(dir, store.DatabaseFile), 0, func(uint64, error) {})
	if errors.Is(err, store.ErrBusy) { // a service that waited for the identity has started, and stamps it
		return nil
	} else if err != nil {
		return err
	}
	db.Restamp()
	return db.Close()
}
