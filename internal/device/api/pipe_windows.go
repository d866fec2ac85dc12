package api

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net"

	"github.com/Microsoft/go-winio"
	"golang.org/x/sys/windows"

	"qmesh/internal/base/store"
)

// The Windows service is reached by named pipes. A user's own daemon has a socket in its directory, as on other systems.

// Elevation is what a message tells a user to use, to get the rights of the system service.
const Elevation = "an administrator's terminal"

// pipePrefix is where Windows lets only administrators make pipes, so that no user can pose as the service.
const pipePrefix = `\\.\pipe\ProtectedPrefix\Administrators\qmesh\`

// callerAccess is all that a caller needs. The usual right to write would also let it add an instance, and answer others.
const callerAccess = windows.FILE_GENERIC_READ | windows.FILE_WRITE_DATA

// A pipe is a name and an access list. It refuses other machines.
type pipe struct{ name, access string }

var (
	commandPipe = pipe{pipePrefix + "commands", "O:BAD:P(A;;GA;;;SY)(A;;GA;;;BA)"}
	userPipe    = pipe{pipePrefix + "guests", fmt.Sprintf("%s(A;;%#x;;;AU)", commandPipe.access, callerAccess)}
)

func (p pipe) listen() (net.Listener, error) {
	const buffer = 64 << 10
	return winio.ListenPipe(p.name, &winio.PipeConfig{SecurityDescriptor: p.access, InputBufferSize: buffer, OutputBufferSize: buffer})
}

func (p pipe) dial(ctx context.Context) (net.Conn, error) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := winio.DialPipeAccess(waiting, p.name, callerAccess)
	switch {
	case err == nil || ctx.Err() != nil:
		return conn, err
	case errors.Is(err, fs.ErrPermission):
		return nil, fmt.Errorf("%w: the qmesh service does this only for an administrator; open the terminal with 'Run as administrator'", fs.ErrPermission)
	case waiting.Err() != nil:
		return nil, ErrSilent
	}
	return nil, ErrNotRunning
}

// Listen opens the way by which commands reach the daemon of a state directory.
func Listen(dir string) (net.Listener, error) {
	if store.IsServiceDir(dir) {
		return commandPipe.listen()
	}
	return listenSocket(dir)
}

func dial(ctx context.Context, dir string) (net.Conn, error) {
	if store.IsServiceDir(dir) {
		return commandPipe.dial(ctx)
	}
	return dialSocket(ctx, dir)
}

// ListenForUsers opens the pipe that any user of this machine can reach. Only the service has one.
func ListenForUsers(dir string) (net.Listener, error) {
	if !store.IsServiceDir(dir) {
		return nil, errors.ErrUnsupported
	}
	return userPipe.listen()
}

func dialAsUser(ctx context.Context, dir string) (net.Conn, error) {
	if !store.IsServiceDir(dir) {
		return nil, fs.ErrPermission
	}
	conn, err := userPipe.dial(ctx)
	if errors.Is(err, ErrNotRunning) {
		return nil, errNoReception
	}
	return conn, err
}

// peerOf returns a checksum of the account at the other end of a pipe.
func peerOf(c net.Conn) User {
	var pid uint32
	if end, ok := c.(interface{ Fd() uintptr }); !ok || windows.GetNamedPipeClientProcessId(windows.Handle(end.Fd()), &pid) != nil {
		return unknownUser
	}
	account, err := accountOf(pid)
	if err != nil {
		return unknownUser
	}
	return User(crc32.ChecksumIEEE([]byte(account.User.Sid.String())))
}

func accountOf(pid uint32) (*windows.Tokenuser, error) {
	process, err := windows.OpenProcess(windows.PROCESS_QUERY_LIMITED_INFORMATION, false, pid)
	if err != nil {
		return nil, err
	}
	var token windows.Token
	if err := errors.Join(windows.OpenProcessToken(process, windows.TOKEN_QUERY, &token), windows.CloseHandle(process)); err != nil {
		return nil, err
	}
	defer token.Close()
	return token.GetTokenUser()
}
