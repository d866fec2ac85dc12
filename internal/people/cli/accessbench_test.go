package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// agedRegion has 100,000 members, all of whom reach the records server, and 50,000 entries. Of those after the
// roll-out, a third each enrol a device, remove one and edit one. They are ten minutes apart, and end now.
func agedRegion(b *testing.B) *chaintest.Org {
	org := chaintest.Region(0, 1400, 100_000)
	org.Append(org.Add(chaintest.Device{Name: "records", Networks: []string{"clinic-1"}, Tags: []string{"records"}}))
	const entries = 50_000
	dated := func(position int) time.Time {
		return time.Now().Add(time.Duration(position-entries) * 10 * time.Minute)
	}
	for i := 0; len(org.Records) < entries; i++ {
		name := func(i int) string { return fmt.Sprint("locum-", i/3) }
		c := org.Add(chaintest.Device{Name: name(i), Networks: []string{fmt.Sprint("clinic-", 1+i%1400)}})
		if i%3 == 1 {
			c = org.Change(roster.Change{Seen: org.Head.Roster.Revision(), Edit: []roster.MemberEdit{{Key: org.Key(name(i)), Owner: new(name(i))}}})
		} else if i%3 == 2 && i > 3000 {
			c = org.Remove(name(i - 3000))
		}
		c.Made = dated(len(org.Records)).Add(-time.Minute).UnixMilli()
		org.Append(c)
	}
	admins := map[wire.Key]wire.Signer{}
	for _, admin := range org.Admins {
		admins[admin.Public()] = admin
	}
	for position, r := range org.Records {
		for i, v := range r.Votes {
			var err error
			r.Votes[i], err = chain.SignVote(org.Scope, admins[v.Admin], r.Entry.Header, []wire.Hash{chain.TimeMark(dated(position).Unix())})
			needed(b, err)
		}
	}
	return org
}

// BenchmarkAccess times whole processes. The targets are 0.5 s for the present, and 5 s for the past.
func BenchmarkAccess(b *testing.B) {
	org := agedRegion(b)
	r := rigIn(b, org, largeGateway)
	needed(b, os.WriteFile(filepath.Join(r.work, "history"), org.History().Encode(), 0o600))
	r.up(b)
	day := func(ago int) string { return time.Now().AddDate(0, 0, -ago).Format(time.DateOnly) }
	for _, c := range [][2]string{
		{"present", "records:11111"}, {"present-json", "records:11111 --json"}, {"present-few", "clinic-900-device-1"},
		{"yesterday", "records:11111 --at " + day(1)}, {"half-way", "records:11111 --at " + day(170)},
		{"file", "records:11111 --history history --at " + day(1)}, {"month", "records:11111 --at " + day(31) + ".." + day(1)},
	} {
		r.measure(b, c[0], func() string { return "access " + c[1] })
	}
}
