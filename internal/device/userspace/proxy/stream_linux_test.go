package proxy

import (
	"errors"
	"io"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// ends returns a connection that Outside has made to a port that Listen has opened.
func ends(t *testing.T) (dialled, accepted net.Conn) {
	l := must(Listen("127.0.0.1:0"))
	defer l.Close()
	dialled, accepted = must(Outside("tcp", l.Addr().String())(t.Context())), must(l.Accept())
	for _, c := range []net.Conn{dialled, accepted} {
		_ = c.SetDeadline(time.Now().Add(30 * time.Second))
		t.Cleanup(func() { c.Close() })
	}
	return dialled, accepted
}

// A bare Close is all that the kernel does for a process that is killed.
func TestOnlyAFinishedStreamEndsCleanly(t *testing.T) {
	for i := range 2 {
		a, b := ends(t)
		if i == 1 {
			a, b = b, a
		}
		a.Close()
		if _, err := io.ReadAll(b); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("after a bare close the other end reads %v", err)
		}
	}
	client, near := ends(t)
	far, service := ends(t)
	go splice(t.Context(), near, far)
	const size = 4 << 20
	_ = client.(*net.TCPConn).CloseWrite()
	go func() {
		_, _ = io.ReadAll(service)
		_, _ = service.Write(make([]byte, size))
		finish(service)
	}()
	if got, err := io.ReadAll(client); len(got) != size || err != nil {
		t.Errorf("a whole stream gave %d bytes, and %v", len(got), err)
	}
}

func TestAResetThatAWriteHasTakenIsNoCleanEnd(t *testing.T) {
	client, near := ends(t)
	far, service := ends(t)
	abort(service)
	for err := error(nil); err == nil; {
		_, err = far.Write([]byte("more"))
	}
	go splice(t.Context(), near, far)
	if _, err := io.ReadAll(client); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the client reads %v", err)
	}
}

// A writer's kernel forgets a connection a minute after its close, and then answers a keepalive with a reset.
func TestAResetAfterAWholeStreamCutsNothing(t *testing.T) {
	client, near := ends(t)
	far, service := ends(t)
	const text = "a whole file"
	_, _ = io.WriteString(service, text)
	_ = service.(*net.TCPConn).CloseWrite()
	abort(service)
	_ = must(far.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		for hasPeer(syscall.Getpeername, fd) {
			time.Sleep(time.Millisecond)
		}
	})
	go splice(t.Context(), near, far)
	if got, err := io.ReadAll(client); string(got) != text || err != nil {
		t.Errorf("the client reads %q, and %v", got, err)
	}
}

func TestAConnectionHasNoBuffersOfItsOwn(t *testing.T) {
	const connections = 200
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range connections {
		client, near := net.Pipe()
		far, service := net.Pipe()
		client.Close()
		service.Close()
		splice(t.Context(), near, far)
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / connections; each > 48<<10 { // the race detector empties pools at random
		t.Errorf("each took %d bytes", each)
	}
}
