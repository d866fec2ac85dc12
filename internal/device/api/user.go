package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"qmesh/internal/base/crowd"
	"qmesh/internal/base/wire"
)

// Limits on the socket for ordinary users.
const (
	userPatience  = 2 * time.Second
	maxUsers      = 32
	maxUserHeader = 4 << 10
	// MaxUserOrders is how many lines an ordinary user may import at once.
	MaxUserOrders = 64
)

var errNoReception = errors.New("qmesh is not running on this machine, so nothing was done; try another computer, or phone an admin")

// A Reception is all that a daemon does for its ordinary users, who are the other users of its machine. None of it gives or
// takes away access on an ordinary user's word: a report only asks, and an order carries the admins' signatures.
type Reception interface {
	Confirmer
	Notice(ctx context.Context, q WhyQuery) (NoticeFor, error)
	Connection(ctx context.Context) (Connection, error)
	// Reportable lists the devices of this one's own site, and any others that a text names in full, or whose owner it does.
	Reportable(ctx context.Context, text string) ([]Reportable, error)
	Report(ctx context.Context, q ReportQuery) (Filed, error)
	// ImportOrders takes orders and withdrawals in their short form.
	ImportOrders(ctx context.Context, lines []string) (Outcome, error)
	// ReadOrders takes nothing, and says where the removals in such lines stand on this device.
	ReadOrders(ctx context.Context, lines []string) (Orders, error)
}

// A Notice tells an ordinary user why the device refuses connections. It is empty while the device is a member with a lease.
type Notice struct {
	Name    string `json:"name"`
	Running bool   `json:"running"`
	Member  bool   `json:"member"`
	Removed bool   `json:"removed"`
	Voucher bool   `json:"voucher"`
	Lease   string `json:"lease"`
	// Warnings is Status.Warnings, with the one cause and what to do.
	Warnings []string `json:"warnings"`
}

// A NoticeFor also says whether the destination that was asked about is among those refused.
type NoticeFor struct {
	Notice
	Blocked bool `json:"blocked"`
}

// A Touch says how far a device's news travels.
type Touch string

// A device that is in touch with some others, and lacks the hubs' news, has TouchSite.
const (
	TouchAll  Touch = "all"
	TouchSite Touch = "site"
	TouchNone Touch = "none"
)

// A Connection tells an ordinary user how the device is doing.
type Connection struct {
	Name string `json:"name"`
	// Refusal says why the device refuses connections, if it does.
	Refusal string `json:"refusal"`
	Touch   Touch  `json:"touch"`
}

// A Reportable is what an ordinary user may know of a device.
type Reportable struct {
	Name  string   `json:"name"`
	Key   wire.Key `json:"key"`
	Owner string   `json:"owner"`
	Site  string   `json:"site"`
	// Named means that the ordinary user's text is its name, or its owner's.
	Named bool `json:"named"`
	// Reported means that a report on it waits for the admins.
	Reported bool `json:"reported"`
	Removed  bool `json:"removed"`
}

// Orders says where the removals in a text stand on one device.
type Orders struct {
	// Barred holds the keys in it that are cut off there, and Names their names.
	Barred []wire.Key `json:"barred"`
	Names  []string   `json:"names"`
	// Short counts the keys that lack signatures, and Unread the lines that could not be read.
	Short  int `json:"short"`
	Unread int `json:"unread"`
	// Notes explains those, for an admin.
	Notes []string `json:"notes"`
}

// Filed is an ordinary user's report, and whether the device had a link to send it on.
type Filed struct {
	Report Report `json:"report"`
	Linked bool   `json:"linked"`
}

// A User is the id of an ordinary user's account. All whose ids cannot be read share one.
type User int64

const unknownUser User = -1

type callerKey struct{}

// Caller returns the ordinary user who made the call of a Reception that has a context.
func Caller(ctx context.Context) User {
	if user, ok := ctx.Value(callerKey{}).(User); ok {
		return user
	}
	return unknownUser
}

// WithCaller is the inverse of Caller.
func WithCaller(ctx context.Context, user User) context.Context {
	return context.WithValue(ctx, callerKey{}, user)
}

// A userListener keeps in each connection who made it.
type userListener struct{ net.Listener }

type userConn struct {
	net.Conn
	user User
}

func userOf(c net.Conn) User { return c.(userConn).user }

// Write gives up on an ordinary user who does not read, and who would otherwise keep one of the few places.
func (c userConn) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(userPatience)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (l userListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return userConn{c, peerOf(c)}, nil
}

// ServeUsers answers on l until the server that it returns is closed.
func ServeUsers(l net.Listener, r Reception) *http.Server {
	server := &http.Server{ReadTimeout: userPatience, MaxHeaderBytes: maxUserHeader, Handler: route(r, map[string]http.HandlerFunc{
		"notice":     answer(r.Notice),
		"connection": ask(r.Connection),
		"reportable": answer(r.Reportable),
		"report":     answer(r.Report),
		"standing":   answer(r.ReadOrders),
		"confirm":    answer(r.Confirm),
		"orders":     answer(r.ImportOrders),
	})}
	server.SetKeepAlivesEnabled(false)
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return WithCaller(ctx, userOf(c))
	}
	server.ConnState = crowd.Limit(maxUsers, userOf)
	go server.Serve(userListener{l}) //nolint:errcheck // it ends only when closed
	return server
}

// receivesUsers reports whether a daemon listens for ordinary users. That needs no disk, and begins after its own socket is made.
func receivesUsers(dir string) bool {
	conn, err := dialAsUser(context.Background(), dir)
	return err == nil && conn.Close() == nil
}

type user struct{ client *Client }

// Visit returns the Reception of the daemon in another user's state directory.
func Visit(dir string) Reception {
	return user{newClient(func(ctx context.Context) (net.Conn, error) { return dialAsUser(ctx, dir) })}
}

func (u user) Notice(ctx context.Context, q WhyQuery) (NoticeFor, error) {
	ctx, cancel := context.WithTimeout(ctx, userPatience)
	defer cancel()
	return call[NoticeFor](ctx, u.client, "notice", q)
}

func (u user) Connection(ctx context.Context) (Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, userPatience)
	defer cancel()
	return call[Connection](ctx, u.client, "connection", struct{}{})
}

func (u user) Reportable(ctx context.Context, text string) ([]Reportable, error) {
	return call[[]Reportable](ctx, u.client, "reportable", text)
}

func (u user) Report(ctx context.Context, q ReportQuery) (Filed, error) {
	return call[Filed](ctx, u.client, "report", q)
}

func (u user) ReadOrders(ctx context.Context, lines []string) (Orders, error) {
	return call[Orders](ctx, u.client, "standing", lines)
}

func (u user) ImportOrders(ctx context.Context, lines []string) (Outcome, error) {
	return call[Outcome](ctx, u.client, "orders", lines)
}
