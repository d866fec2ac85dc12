package daemon

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
)

// mostWitnesses is how many devices are asked at a time, where the word of any one will do.
const mostWitnesses = 8

// witnesses are other devices, and how many of them must confirm some news.
type witnesses struct {
	keys  []wire.Key
	needs int
}

// anyOf takes the first of some lists that is not empty.
func anyOf(choices ...[]wire.Key) witnesses {
	for _, keys := range choices {
		if keys = slices.Clone(keys); len(keys) > 0 {
			rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
			return witnesses{keys[:min(len(keys), mostWitnesses)], 1}
		}
	}
	return witnesses{needs: 1}
}

// A vicinity is what a device knows of who is around it.
type vicinity struct {
	*view.View
	linked, nearby []wire.Key
}

// witnesses needs nobody only if the mesh has no other daemon.
func (v vicinity) witnesses(n api.News) (witnesses, error) {
	if !hasCompany(v.View) && !v.IsBarred(v.Self) {
		return witnesses{}, nil
	}
	switch n.At {
	case api.AtVouchers:
		return v.quorum(len(n.Barred) > 0), nil
	case api.AtSite:
		return v.gateways(), nil
	case api.Elsewhere:
		return v.elsewhere(), nil
	case api.Everywhere:
		if all := v.daemons(func(*roster.Member) bool { return true }); n.Report != (wire.Hash{}) {
			return witnesses{all, len(all)}, nil
		}
	}
	return witnesses{}, fmt.Errorf("%w: no devices are called %.20q", wire.ErrMalformed, n.At)
}

func (v vicinity) others(keys []wire.Key) []wire.Key {
	return lists.Filter(keys, func(key wire.Key) bool { return key != v.Self && v.Roster.Has(key) && !v.IsBarred(key) })
}

func (v vicinity) daemons(wanted func(*roster.Member) bool) (keys []wire.Key) {
	for m := range v.Roster.Scan() {
		if !m.Phone() && wanted(m) {
			keys = append(keys, m.Key)
		}
	}
	return v.others(keys)
}

func (v vicinity) home() string {
	if self, ok := v.Roster.Member(v.Self); ok {
		return self.Networks[0]
	}
	return ""
}

// quorum counts this device if it seals. A sole voucher has the last word on the log, but cuts nobody off at another's gate.
func (v vicinity) quorum(removal bool) witnesses {
	sealing := v.Roster.Authority().Sealing()
	w := witnesses{v.others(sealing.Vouchers), sealing.Q()}
	seals := slices.Contains(sealing.Vouchers, v.Self) && !v.IsBarred(v.Self)
	if seals {
		w.needs--
	}
	if w.needs = min(w.needs, len(w.keys)); w.needs == 0 && (removal || !seals) {
		return anyOf(v.others(v.linked))
	}
	return w
}

// gateways prefers those on this LAN, since a laptop may be visiting. A gateway itself, and a site with none, has its neighbours' word.
func (v vicinity) gateways() witnesses {
	gateway := func(key wire.Key) bool {
		m, ok := v.Roster.Member(key)
		return ok && v.Roster.IsGateway(m)
	}
	near := v.others(v.nearby)
	fellows := v.daemons(func(m *roster.Member) bool { return m.Networks[0] == v.home() })
	if gateway(v.Self) {
		return anyOf(near, lists.Among(v.linked, fellows), fellows, v.others(v.linked))
	}
	return anyOf(lists.Filter(near, gateway), lists.Filter(fellows, gateway), near, lists.Among(v.linked, fellows), fellows, v.others(v.linked))
}

// elsewhere prefers vouchers, which are always on. A mesh that seems to be one site has only its gateways.
func (v vicinity) elsewhere() witnesses {
	abroad := v.daemons(func(m *roster.Member) bool { return m.Networks[0] != v.home() })
	vouchers := v.others(v.Roster.Authority().Vouchers)
	far := lists.Without(vouchers, v.nearby)
	foreign := lists.Among(far, abroad)
	gatewayIsHere := len(far) < len(vouchers) || v.IsVoucher(v.Self)
	switch strangers := lists.Without(abroad, v.nearby); {
	case len(foreign) > 0 && gatewayIsHere:
		return anyOf(foreign)
	case len(foreign) > 0: // one of them may be this site's gateway, on another subnet
		own := lists.Without(far, foreign)
		return twoOf(slices.Concat(foreign, own[:min(len(own), 1)]))
	case len(far) > 0 && gatewayIsHere: // several sites share one network
		return anyOf(far)
	case len(far) > 1:
		return twoOf(far)
	case len(abroad) > 0:
		return anyOf(lists.Among(v.linked, strangers), strangers)
	}
	return v.gateways()
}

func twoOf(keys []wire.Key) witnesses {
	w := anyOf(keys)
	w.needs = min(2, len(w.keys))
	return w
}

// Confirm implements api.Service.
func (d *Daemon) Confirm(ctx context.Context, n api.News) (bool, error) {
	v := vicinity{View: d.View()}
	if d.mesh != nil {
		v.linked, v.nearby = d.mesh.Peers(), d.fleet.nearby()
	}
	w, err := v.witnesses(n)
	switch {
	case err != nil || w.needs == 0:
		return err == nil, err
	case d.mesh == nil || len(w.keys) < w.needs:
		return false, nil
	case n.At == api.Everywhere:
		return d.reportChecks.askAll(ctx, reportState{n.Report, n.Closed}, w.keys), nil
	case n.Report != wire.Hash{}:
		return d.reportChecks.ask(ctx, reportState{n.Report, n.Closed}, w), nil
	}
	call := (*replica.Replica).Aware
	if !v.Roster.Has(v.Self) {
		call = (*replica.Replica).Alike
	} else if len(n.Barred) > 0 {
		call = func(r *replica.Replica, now clock.Time, keys []wire.Key, _ time.Duration) []wire.Key {
			return r.Barring(now, keys, n.Barred)
		}
	}
	answered, err := d.callRollOf(ctx, w, call)
	return len(answered) >= w.needs, err
}
