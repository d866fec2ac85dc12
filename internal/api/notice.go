package api

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"time"

	"golang.org/x/net/netutil"
)

const (
	noticePatience = 2 * time.Second
	maxNoticeBytes = 4 << 10
	maxNoticeUsers = 16
)

// A Notice is all that a daemon tells other users of its machine: why it refuses their
// connections. It is empty while the device is a member with a lease.
type Notice struct {
	Name    string `json:"name"`
	Running bool   `json:"running"`
	Member  bool   `json:"member"`
	Removed bool   `json:"removed"`
	Voucher bool   `json:"voucher"`
	Lease   string `json:"lease"`
	// Blocked is set if the destination that was asked about is among those refused.
	Blocked bool `json:"-"`
	// Warnings is Status.Warnings, with the one cause and what to do.
	Warnings []string `json:"warnings"`
}

type noticeReply struct {
	Notice  Notice
	Blocked bool
}

// ServeNotices answers each connection to l with the notice for the destination that it names, until l is closed.
func ServeNotices(l net.Listener, notice func(WhyQuery) Notice) {
	l = netutil.LimitListener(l, maxNoticeUsers)
	for {
		c, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer c.Close()
			_ = c.SetDeadline(time.Now().Add(noticePatience)) // Read meets the same failure
			var q WhyQuery
			if json.NewDecoder(io.LimitReader(c, maxNoticeBytes)).Decode(&q) == nil {
				n := notice(q)
				_ = json.NewEncoder(c).Encode(noticeReply{n, n.Blocked}) // a user who left needs none
			}
		}()
	}
}

// ReadNotice asks the daemon of another user's state directory. It reports whether there is a notice.
func ReadNotice(ctx context.Context, dir string, q WhyQuery) (Notice, bool) {
	c, err := dialNotices(ctx, dir)
	if err != nil {
		return Notice{}, false
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(noticePatience)) // Read meets the same failure
	var reply noticeReply
	if json.NewEncoder(c).Encode(q) != nil || json.NewDecoder(io.LimitReader(c, maxNoticeBytes)).Decode(&reply) != nil {
		return Notice{}, false
	}
	reply.Notice.Blocked = reply.Blocked
	return reply.Notice, len(reply.Notice.Warnings) > 0
}
