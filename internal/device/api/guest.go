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

// Limits on the socket for guests.
const (
	guestPatience  = 2 * time.Second
	maxGuests      = 32
	maxGuestHeader = 4 << 10
	// MaxGuestOrders is how many lines a guest may import at once.
	MaxGuestOrders = 64
)

var errNoReception = errors.New("qmesh is not running on this machine, so nothing was done; try another computer, or phone an admin")

// A Reception is all that a daemon does for its guests, who are the other users of its machine. None of it gives or
// takes away access on a guest's word: a report only asks, and an order carries the admins' signatures.
type Reception interface {
	Notice(ctx context.Context, q WhyQuery) (NoticeFor, error)
	Connection(ctx context.Context) (Connection, error)
	// Reportable lists the devices of this one's own site, and any others that a text names in full, or whose owner it does.
	Reportable(ctx context.Context, text string) ([]Reportable, error)
	Report(ctx context.Context, q ReportQuery) (Filed, error)
	// ImportOrders takes orders and withdrawals in their short form.
	ImportOrders(ctx context.Context, lines []string) (Outcome, error)
}

// A Notice tells a guest why the device refuses connections. It is empty while the device is a member with a lease.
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

// A Connection tells a guest how the device is doing.
type Connection struct {
	Name string `json:"name"`
	// Refusal says why the device refuses connections, if it does.
	Refusal string `json:"refusal"`
	Touch   Touch  `json:"touch"`
}

// A Reportable is what a guest may know of a device.
type Reportable struct {
	Name  string   `json:"name"`
	Key   wire.Key `json:"key"`
	Owner string   `json:"owner"`
	Site  string   `json:"site"`
	// Named means that the guest's text is its name, or its owner's.
	Named bool `json:"named"`
}

// With these words, in a note or in its refusal, ImportOrders says that a device still lacks signatures, or that a line was unreadable.
const NotRemoved, LeftOut = "is NOT removed", "left out a line"

// Filed is a guest's report, and whether the device had a link to send it on.
type Filed struct {
	Report Report `json:"report"`
	Linked bool   `json:"linked"`
}

// A User is the id of a guest's account. All whose ids cannot be read share one.
type User int64

const unknownUser User = -1

type callerKey struct{}

// Caller returns the guest who made the call of a Reception that has a context.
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

// A guestListener keeps in each connection who made it.
type guestListener struct{ net.Listener }

type guestConn struct {
	net.Conn
	user User
}

func userOf(c net.Conn) User { return c.(guestConn).user }

// Write gives up on a guest who does not read, and who would otherwise keep one of the few places.
func (c guestConn) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(guestPatience)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (l guestListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return guestConn{c, peerOf(c)}, nil
}

// ServeGuests answers on l until the server that it returns is closed.
func ServeGuests(l net.Listener, r Reception) *http.Server {
	server := &http.Server{ReadTimeout: guestPatience, MaxHeaderBytes: maxGuestHeader, Handler: route(r, map[string]http.HandlerFunc{
		"notice":     answer(r.Notice),
		"connection": ask(r.Connection),
		"reportable": answer(r.Reportable),
		"report":     answer(r.Report),
		"orders":     answer(r.ImportOrders),
	})}
	server.SetKeepAlivesEnabled(false)
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return WithCaller(ctx, userOf(c))
	}
	server.ConnState = crowd.Limit(maxGuests, userOf)
	go server.Serve(guestListener{l}) //nolint:errcheck // it ends only when closed
	return server
}

// receivesGuests reports whether a daemon listens for guests. That needs no disk, and begins after its own socket is made.
func receivesGuests(dir string) bool {
	conn, err := dialAsGuest(context.Background(), dir)
	return err == nil && conn.Close() == nil
}

type guest struct{ client *Client }

// Visit returns the Reception of the daemon in another user's state directory.
func Visit(dir string) Reception {
	return guest{newClient(func(ctx context.Context) (net.Conn, error) { return dialAsGuest(ctx, dir) })}
}

func (g guest) Notice(ctx context.Context, q WhyQuery) (NoticeFor, error) {
	ctx, cancel := context.WithTimeout(ctx, guestPatience)
	defer cancel()
	return call[NoticeFor](ctx, g.client, "notice", q)
}

func (g guest) Connection(ctx context.Context) (Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, guestPatience)
	defer cancel()
	return call[Connection](ctx, g.client, "connection", struct{}{})
}

func (g guest) Reportable(ctx context.Context, text string) ([]Reportable, error) {
	return call[[]Reportable](ctx, g.client, "reportable", text)
}

func (g guest) Report(ctx context.Context, q ReportQuery) (Filed, error) {
	return call[Filed](ctx, g.client, "report", q)
}

func (g guest) ImportOrders(ctx context.Context, lines []string) (Outcome, error) {
	return call[Outcome](ctx, g.client, "orders", lines)
}
