package transport

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/time/rate"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/timing"
)

const (
	maxProxyReply = 16 << 10
	maxProxyNames = 1 << 14
	// proxyLookup bounds the wait for a name that the proxy can look up instead.
	proxyLookup = 4 * time.Second
	// proxyHeadStart is how long the proxy alone is dialled.
	proxyHeadStart = timing.Dial / 2
)

// standIns is a reserved range. Its addresses stand for names that only the proxy can resolve, and never leave this machine.
var standIns = netip.MustParsePrefix("240.0.0.0/16")

type (
	dialFunc   func(ctx context.Context, address string) (net.Conn, error)
	lookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)
)

// A webProxy dials through HTTPS_PROXY, for the addresses and names that NO_PROXY leaves to it.
type webProxy struct {
	// choose is nil if no proxy is set.
	choose   func(*url.URL) (*url.URL, error)
	logger   *slog.Logger
	warnings rate.Sometimes
	// isLocal reports whether an address is one that routes never dial.
	isLocal func(netip.Addr) bool

	mu sync.Mutex
	// names holds the first name that still leads to each address. A second that leads there may have met a block page.
	names   map[netip.Addr]string
	standIn map[string]netip.Addr
	last    netip.Addr
}

// newWebProxy returns one that dials directly, along with any error.
func newWebProxy(config *httpproxy.Config, logger *slog.Logger) (*webProxy, error) {
	p := &webProxy{logger: logger, warnings: rate.Sometimes{Interval: time.Minute}, isLocal: netip.Addr.IsUnspecified}
	if config.HTTPSProxy == "" {
		return p, nil
	}
	// Package httpproxy takes a setting that it cannot read for none. The error leaves it out, as it may hold a password.
	proxy, _ := (&httpproxy.Config{HTTPSProxy: config.HTTPSProxy}).ProxyFunc()(&url.URL{Scheme: "https", Host: "example"})
	if proxy == nil || proxy.Scheme != "http" || proxy.Hostname() == "" || len(proxy.Path) > 1 {
		return p, errors.New("HTTPS_PROXY must be http://[USER:PASSWORD@]HOST[:PORT], with any special characters percent-encoded")
	}
	p.choose, p.names, p.standIn, p.last = config.ProxyFunc(), map[netip.Addr]string{}, map[string]netip.Addr{}, standIns.Addr()
	return p, nil
}

func (p *webProxy) standsIn(addr netip.Addr) bool { return p.choose != nil && standIns.Contains(addr) }

// resolve gives a stand-in to a name that has no address of its own beyond this network. One that has only a proxy
// seldom resolves outside names, or answers them all with the address of a page of its own.
func (p *webProxy) resolve(ctx context.Context, host string, lookup lookupFunc) ([]netip.Addr, error) {
	if p.choose == nil {
		return lookup(ctx, "ip", host)
	}
	proxy, _ := p.choose(&url.URL{Scheme: "https", Host: host}) // dial reports any error
	if proxy != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, proxyLookup)
		defer cancel()
	}
	addrs, err := lookup(ctx, "ip", host)
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.names) >= maxProxyNames {
		clear(p.names)
		clear(p.standIn)
		p.last = standIns.Addr()
	}
	useless := func(addr netip.Addr) bool { return p.isLocal(addr) || cmp.Or(p.names[addr.Unmap()], host) != host }
	if proxy != nil && lists.Every(addrs, useless) {
		if !p.standIn[host].IsValid() {
			p.last = p.last.Next()
			p.standIn[host] = p.last
		}
		addrs, err = append([]netip.Addr{p.standIn[host]}, addrs...), nil
	}
	if err != nil { // the caller keeps its last answer
		return nil, err
	}
	maps.DeleteFunc(p.names, func(_ netip.Addr, name string) bool { return name == host })
	for _, addr := range addrs {
		p.names[addr.Unmap()] = cmp.Or(p.names[addr.Unmap()], host)
	}
	return addrs, nil
}

func (p *webProxy) dial(ctx context.Context, to directory.Target, dial dialFunc) (net.Conn, error) {
	if p.choose == nil {
		return dial(ctx, to.Addr.String())
	}
	target := net.JoinHostPort(cmp.Or(to.Name, to.Addr.Addr().String()), strconv.Itoa(int(to.Addr.Port())))
	proxy, err := p.choose(&url.URL{Scheme: "https", Host: target})
	switch {
	case err != nil:
		return nil, err
	case proxy == nil && p.standsIn(to.Addr.Addr()):
		return nil, fmt.Errorf("%s has no address", target)
	case proxy == nil:
		return dial(ctx, to.Addr.String())
	}
	ask := func(ctx context.Context, target string) (net.Conn, error) {
		return dialThrough(ctx, proxy, target, to.Addr, dial)
	}
	var conn net.Conn
	switch {
	case to.Name == "" || p.standsIn(to.Addr.Addr()):
		conn, err = ask(ctx, target)
	case to.Written:
		conn, err = dialAny(ctx, []string{target, to.Addr.String()}, ask)
	default:
		conn, err = askByName(ctx, target, to.Addr.String(), ask)
	}
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		p.warnings.Do(func() {
			p.logger.Warn("cannot connect through HTTPS_PROXY", "proxy", proxy.Host, "to", target, "cause", err)
		})
	}
	return conn, err
}

// askByName turns to the address only if the proxy cannot find the name. A ban on the name is an answer,
// and asking for both at once could let a block page win, if the local name server gave its address.
func askByName(ctx context.Context, name, address string, ask dialFunc) (net.Conn, error) {
	conn, err := ask(ctx, name)
	if status, refused := errors.AsType[proxyRefusal](err); refused && !status.bans() {
		if conn, err := ask(ctx, address); err == nil {
			return conn, nil
		}
	}
	return conn, err
}

// A firstHop is the end of a dial to the proxy, or of a direct one.
type firstHop struct {
	conn   net.Conn
	direct bool
	err    error
}

// reach connects to the proxy. A laptop may have left that behind, so it also dials the peer if the proxy fails or is silent.
// That connection may lead to a firewall's block page, so it is used only once the proxy's has failed.
func reach(ctx context.Context, proxy string, peer netip.AddrPort, dial dialFunc) firstHop {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStart := proxyHeadStart
	if deadline, ok := ctx.Deadline(); ok { // a knock's is short
		headStart = min(headStart, time.Until(deadline)/2)
	}
	patience, giveUp := context.WithTimeout(ctx, headStart)
	defer giveUp()
	var direct net.Conn
	var dialling sync.WaitGroup
	dialling.Go(func() {
		<-patience.Done()
		if ctx.Err() != nil || standIns.Contains(peer.Addr()) {
			return
		}
		if conn, err := dial(ctx, peer.String()); err == nil {
			direct = conn
		}
	})
	conn, err := dial(ctx, proxy)
	if err == nil {
		cancel()
	}
	giveUp()
	dialling.Wait()
	if direct != nil && err != nil {
		return firstHop{conn: direct, direct: true}
	} else if direct != nil {
		direct.Close()
	}
	return firstHop{conn: conn, err: err}
}

func dialThrough(ctx context.Context, proxy *url.URL, target string, addr netip.AddrPort, dial dialFunc) (net.Conn, error) {
	first := reach(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80")), addr, dial)
	conn, err := first.conn, first.err
	if err != nil || first.direct {
		return conn, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	err = requestTunnel(conn, target, proxy.User)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// A proxyRefusal is an HTTP status.
type proxyRefusal int

func (r proxyRefusal) Error() string {
	return fmt.Sprintf("the proxy answered %d %s", int(r), http.StatusText(int(r)))
}

func (r proxyRefusal) bans() bool {
	return r == http.StatusForbidden || r == http.StatusProxyAuthRequired
}

// requestTunnel may read ahead, since the far end is a TLS server, and says nothing until it is spoken to.
func requestTunnel(conn net.Conn, target string, user *url.Userinfo) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: target}, Host: target, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	reply, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyReply)), request)
	if err != nil {
		return fmt.Errorf("reading the proxy's answer: %w", err)
	}
	if reply.StatusCode/100 != 2 {
		return proxyRefusal(reply.StatusCode)
	}
	return nil
}
