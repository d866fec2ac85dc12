package cli

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
)

// A countedLog counts the entries that a device describes itself.
type countedLog struct {
	api.Service
	described int
}

func (u *countedLog) Log(ctx context.Context, q api.LogQuery) ([]api.Entry, error) {
	u.described += q.Limit
	return u.Service.Log(ctx, q)
}

func TestALongLogReadAsOneFileIsTheDevices(t *testing.T) {
	t.Parallel()
	org, dir := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(2, 3)}), filepath.Join(t.TempDir(), "state")
	org.Append(org.Remove("clinic-1-device-1"))
	org.Fill(longLog, 0)
	org.Append(org.Change(roster.Change{AddAdmins: []roster.Admin{org.Admin("newcomer")}}))
	org.Fill(3, 0)
	id := store.Identity{Name: largeGateway, Seed: chaintest.KeySeed(1, largeGateway), Invitation: store.Invitation{Log: org.Scope.Log}}
	if err := id.Create(dir); err != nil {
		t.Fatal(err)
	}
	qmesh := func(input []byte, args ...string) string {
		var stdout, stderr strings.Builder
		if Run(t.Context(), Env{Stdin: bytes.NewReader(input), Stdout: &stdout, Stderr: &stderr}, append(args, "--state", dir)...) != 0 {
			t.Fatal(&stderr)
		}
		return stdout.String()
	}
	qmesh(org.History().Encode(), "import", "-")
	rows := strings.Split(qmesh(nil, "log", "--csv"), "\n")
	for i, row := range rows[len(rows)-1-longLog : len(rows)-1] {
		if want := fmt.Sprint(len(org.Records)-longLog+i, ","); !strings.HasPrefix(row, want) {
			t.Fatalf("a row starts %.10q, not %q", row, want)
		}
	}

	svc, err := daemon.Connect(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer svc.Close()
	want, err := svc.Log(t.Context(), api.LogQuery{})
	if err != nil || len(want) != len(org.Records) {
		t.Fatal(len(want), err)
	}
	counted := &countedLog{Service: svc}
	if got, err := readLog(t.Context(), counted, api.LogQuery{}); err != nil || counted.described > 1 || !reflect.DeepEqual(got, want) {
		t.Errorf("%d entries, of which the device described %d: %v", len(got), counted.described, err)
	}
}
