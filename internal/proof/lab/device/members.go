package device

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/proof/lab/record"
)

// mostListed is the most members that the lab asks the local API for. A list of 100,000 takes each daemon a second.
const mostListed = 20_000

// ReadMembers gives a sample the digest of the members that are not barred, and those of some sorted names that are such members.
func ReadMembers(ctx context.Context, service api.Service, among []string, into *record.Sample) error {
	digest := sha256.New()
	defer func() { into.Members = fmt.Sprintf("%x", digest.Sum(nil)[:12]) }()
	if d, ok := service.(*daemon.Daemon); ok && d.View().Roster.Len() > mostListed {
		into.Present = readView(d.View(), among, digest)
		return nil
	}
	members, err := service.Devices(ctx)
	for _, member := range members {
		if _, found := slices.BinarySearch(among, member.Name); found {
			into.Present = append(into.Present, member.Name)
		}
	}
	return errors.Join(err, json.NewEncoder(digest).Encode(members))
}

func readView(v *view.View, among []string, digest io.Writer) (present []string) {
	for key, member := range v.Roster.Encoded() {
		if _, barred := v.Barred[key]; barred {
			continue
		}
		_, _ = digest.Write(member) // a hash never fails
		if voucher, suspended := v.Roster.Authority().IsVoucher(key), v.IsSuspended(key); voucher || suspended {
			fmt.Fprint(digest, voucher, suspended)
		}
	}
	for _, name := range slices.Compact(slices.Clone(among)) {
		if m, ok := v.Roster.ByName(name); ok && !v.IsBarred(m.Key) {
			present = append(present, name)
		}
	}
	return present
}
