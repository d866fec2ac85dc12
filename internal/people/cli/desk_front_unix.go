//go:build unix

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"

	"qmesh/internal/people/desk"
)

// nobody is the user and the group that own no files.
const nobody = 65534

// deskFront returns nil unless this process is still root. ended is called when the front exits, with an error if it failed.
func (a *app) deskFront(site *desk.Site, ended func(error)) desk.StartFront {
	if os.Geteuid() != 0 || a.Program == "" {
		return nil
	}
	return func(l net.Listener) (desk.Channels, io.Closer, error) {
		port, errPort := l.(*net.TCPListener).File()
		pages, farPages, errPages := socketPair()
		certificates, farCertificates, errCertificates := socketPair()
		cmd := exec.CommandContext(context.Background(), a.Program, "desk", "front", "--front", "--url", site.URL.String())
		cmd.Stderr, cmd.ExtraFiles = a.Stderr, []*os.File{port, farPages, farCertificates}
		for _, file := range cmd.ExtraFiles {
			defer file.Close()
		}
		if err := errors.Join(errPort, errPages, errCertificates, l.Close()); err != nil {
			return desk.Channels{}, nil, err
		}
		if err := cmd.Start(); err != nil {
			return desk.Channels{}, nil, err
		}
		front := frontProcess{cmd.Process, make(chan struct{})}
		go func() {
			defer close(front.exited)
			if err := cmd.Wait(); err != nil {
				ended(fmt.Errorf("%w: %w", errFrontEnded, err))
			}
			ended(nil)
		}()
		return desk.Channels{Pages: pages, Certificates: certificates}, front, nil
	}
}

type frontProcess struct {
	process *os.Process
	exited  chan struct{}
}

// Close returns once the port is free.
func (f frontProcess) Close() error {
	_ = f.process.Kill() // it may have exited
	<-f.exited
	return nil
}

func socketPair() (near net.Conn, far *os.File, err error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(fds[1])
	near, err = connAt(fds[0])
	return near, os.NewFile(uintptr(fds[1]), "channel"), err
}

func connAt(fd int) (net.Conn, error) {
	file := os.NewFile(uintptr(fd), "channel")
	defer file.Close()
	return net.FileConn(file)
}

// serveDeskFront runs in the process that deskFront starts.
func serveDeskFront(ctx context.Context, site *desk.Site) error {
	const portFD, pagesFD, certificatesFD = 3, 4, 5
	if err := become(nobody, nobody); err != nil {
		return fmt.Errorf("giving up root: %w", err)
	}
	l, errPort := net.FileListener(os.NewFile(portFD, "port"))
	pages, errPages := connAt(pagesFD)
	certificates, errCertificates := connAt(certificatesFD)
	if err := errors.Join(errPort, errPages, errCertificates); err != nil {
		return err
	}
	return desk.ServeFront(ctx, l, !site.Local(), desk.Channels{Pages: pages, Certificates: certificates})
}
