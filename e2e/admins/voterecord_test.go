package admins

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/disk"
	"qmesh/internal/proof/lab/scenario"
)

// keyOnOwnDisk returns a copy of admin1's key on a disk that can lose power or fill up.
func (c coop) keyOnOwnDisk() (*disk.Disk, string) {
	dir := c.t.TempDir()
	d, err := disk.Mount(filepath.Join(c.t.TempDir(), "image"), dir, 16<<20)
	if errors.Is(err, disk.ErrUnavailable) {
		c.t.Skip(err)
	}
	c.must(err)
	c.t.Cleanup(func() { c.must(d.Unmount()) })
	path := filepath.Join(dir, "admin1")
	c.must(adminkey.Write(path, "admin1", c.AdminKey("admin1")))
	return d, path
}

func TestAnAdminCannotForgetAVote(t *testing.T) {
	c := startCoop(t, threeJoining)
	d, path := c.keyOnOwnDisk()
	add := func(at, joining string) []string {
		return []string{"add", c.Request(joining), "--network", "flat", "--key", path, "--yes", "--state", c.StateDir(at)}
	}

	c.must(d.Fill())
	if r := c.Try("clinic2-1", add("clinic2-1", "clinic2-3")...); r.Exit == 0 || len(c.pending("clinic2-1").Waiting) > 0 {
		t.Fatalf("a vote left with no room to record it: %+v", r)
	}
	c.must(d.Free())

	// Only the record can know of this vote when the key next signs.
	c.Fault(scenario.Partition, "clinic2")
	c.Run("clinic2-1", add("clinic2-1", "clinic2-3")...)
	c.must(d.PowerLoss(func() {}))

	// Power fails at any moment in a stream of writes, to the record of another log.
	for cut := range 12 {
		key, err := adminkey.Open(path, "", nil)
		c.must(err)
		var confirmed uint64
		done := make(chan struct{})
		go func() {
			defer close(done)
			for next := uint64(0); key.Update(wire.Hash{1}, func(r *signer.Record) error {
				r.Seen.Step++
				next = r.Seen.Step
				return nil
			}) == nil; {
				confirmed = next
			}
		}()
		time.Sleep(time.Duration(cut) * 3 * time.Millisecond)
		c.must(d.PowerLoss(func() { <-done }))
		if r, err := key.Record(wire.Hash{1}); err != nil || r.Seen.Step < confirmed {
			t.Fatalf("write %d was confirmed, and after the cut: %+v, %v", confirmed, r, err)
		}
	}

	c.Run("clinic1-1", add("clinic1-1", "clinic1-3")...)
	c.Fault(scenario.Heal)
	c.each([]int{2, 3, 4, 5}, "clinic1-1", "approve", "--all")
	c.admitted("clinic1-3", "clinic2-3")
	c.nobodyBlamed()
	c.Finish(check.OneChain)
}

func TestSigningAtAnIsolatedDeviceWarns(t *testing.T) {
	c := startCoop(t, "")
	c.Remove("clinic1-1")
	c.WaitStatus("without links", rig.AdminPatience, func(s api.Status) bool { return len(s.Links) == 0 }, "clinic1-1")
	if r := c.TrySign("admin6", "clinic1-1", "remove", "clinic2-2"); !strings.Contains(r.Stderr, "reaches no other") {
		t.Fatalf("%+v", r)
	}
	c.Settle("vouchers")
	c.each([]int{1, 2, 3, 4, 6}, "clinic3-1", "remove", "clinic2-2")
	c.Wait("removed", rig.AdminPatience, func() bool { return !strings.Contains(c.Run("clinic4-1", "devices"), "clinic2-2") })
	c.nobodyBlamed()
	c.Finish(check.OneChain)
}
