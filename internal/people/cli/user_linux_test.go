package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
)

func TestAnOrdinaryUserGetsNothingElseAndOnlySoMuch(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, to be two users")
	}
	t.Parallel()
	owner := newUser(t, &syscall.Credential{Uid: 61001, Gid: 61001})
	nurse := user{t, owner.dir, &syscall.Credential{Uid: 61002, Gid: 61002}}
	daemon := owner.found()
	for _, line := range []string{"ward-phone --via gateway", "desk-phone --via gateway", "far-phone --via gateway --network annex"} {
		owner.run("phone add "+line+" --key admin1 --yes", "")
	}
	nurse.run("report phone", `no device is called "phone"; clinic has desk-phone, ward-phone`+"\n")
	nurse.run("report tablet", "clinic has desk-phone, gateway, ward-phone\n")
	nurse.run("report ward-phone --reason "+strings.Repeat("x", 201), "200")
	nurse.run("import qmesh-order1:AAAA", "order 1 of 1")
	nurse.run("import /dev/null", "no line that starts with qmesh-order")

	reception := api.Visit(filepath.Join(owner.dir, "state"))
	_, err := reception.ImportOrders(t.Context(), make([]string, api.MaxUserOrders+1))
	if !errors.Is(err, wire.ErrOversized) {
		t.Errorf("too many lines got %v", err)
	}
	for i := 0; i < 100 && !errors.Is(err, wire.ErrRateLimited); i++ {
		_, err = reception.ImportOrders(t.Context(), []string{"qmesh-order1:AAAA"})
	}
	if !errors.Is(err, wire.ErrRateLimited) {
		t.Errorf("the hundredth import in a row got %v", err)
	}
	for i, err := 0, error(nil); !errors.Is(err, wire.ErrRateLimited); i++ {
		if _, err = reception.Report(t.Context(), api.ReportQuery{Device: "tablet"}); i == 100 {
			t.Fatalf("the hundredth report in a row got %v", err)
		}
	}
	owner.run("report ward-phone", "")

	if err := errors.Join(daemon.Kill(), unix.Waitid(unix.P_PID, daemon.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil)); err != nil {
		t.Fatal(err)
	}
	nurse.run("report desk-phone", "nothing was done; try another computer, or phone an admin")
}
