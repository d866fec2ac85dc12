package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAnOrdinaryUserBelievesOnlyTheDirectorysOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, to be two users")
	}
	const owner, nurse = 61001, 61002
	for listener, want := range map[uintptr]error{owner: nil, nurse: errNoReception} {
		dir, listening := t.TempDir(), make(chan error)
		name, _, err := userSocket(dir)
		if err := errors.Join(err, os.Chown(dir, owner, owner)); err != nil {
			t.Fatal(err)
		}
		go func() {
			runtime.LockOSThread() // the thread alone becomes that user, and ends with the goroutine
			if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, listener, listener, 0); errno != 0 {
				listening <- errno
				return
			}
			l, err := net.Listen("unix", name)
			if err == nil {
				t.Cleanup(func() { l.Close() })
			}
			listening <- err
		}()
		if err := <-listening; err != nil {
			t.Fatal(err)
		}
		if conn, err := dialAsUser(t.Context(), dir); !errors.Is(err, want) {
			t.Errorf("with user %d listening: %v", listener, err)
		} else if err == nil {
			conn.Close()
		}
	}
}

// callers is a reception that reports in the name of whoever calls.
type callers struct{ Reception }

func (callers) Report(ctx context.Context, _ ReportQuery) (Filed, error) {
	return Filed{Report: Report{Reporter: fmt.Sprint(Caller(ctx))}}, nil
}

func TestAReceptionKnowsWhoCalls(t *testing.T) {
	dir := t.TempDir()
	l, err := ListenForUsers(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer ServeUsers(l, callers{}).Close()
	if filed, err := Visit(dir).Report(t.Context(), ReportQuery{}); err != nil || filed.Report.Reporter != fmt.Sprint(os.Geteuid()) {
		t.Errorf("it was called by user %s: %v", filed.Report.Reporter, err)
	}
}

func TestADaemonWithNoSocketIsNotTakenForStopped(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l, err := ListenForUsers(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer ServeUsers(l, callers{}).Close()
	if _, err := Dial(dir); !errors.Is(err, ErrNoSocket) {
		t.Errorf("it gave %v", err)
	}
}

func (callers) Notice(context.Context, WhyQuery) (NoticeFor, error) {
	return NoticeFor{}, errors.New(strings.Repeat("long ", 1<<18))
}

func TestUsersWhoDoNotReadLoseTheirPlaces(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l, err := ListenForUsers(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer ServeUsers(l, callers{}).Close()
	for range maxUsers {
		conn, err := dialAsUser(t.Context(), dir)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprint(conn, "POST /v1/notice HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n{}")
	}
	if _, err := Visit(dir).Report(t.Context(), ReportQuery{}); err != nil {
		t.Error(err)
	}
}

func TestOneUserCannotTakeEveryPlace(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l, err := ListenForUsers(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer ServeUsers(l, callers{}).Close()
	for range 20 * maxUsers { // which would hold the places for 40 s
		if conn, err := dialAsUser(t.Context(), dir); err == nil { // the kernel's queue may be short
			defer conn.Close()
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := Visit(dir).Report(ctx, ReportQuery{}); err != nil {
		t.Error(err)
	}
}
