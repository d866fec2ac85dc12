package staff

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-ldap/ldap/v3"

	"qmesh/internal/base/wire"
)

// DefaultFilter matches people in OpenLDAP, 389 and FreeIPA, and in Active Directory users but not computers or contacts.
const DefaultFilter = "(|(objectClass=inetOrgPerson)(objectClass=posixAccount)(sAMAccountType=805306368))"

// DefaultAttributes are those by which people are usually named.
var DefaultAttributes = []string{"uid", "sAMAccountName", "userPrincipalName", "mail", "employeeNumber", "employeeID"}

const (
	// pageSize is the most that OpenLDAP gives by default, and half of Active Directory's.
	pageSize = 500
	// A server has pagePatience for each answer, and readPatience for all of them.
	pagePatience, readPatience = 30 * time.Second, 5 * time.Minute
)

// A Server is an LDAP directory, which is only ever spoken to over TLS.
type Server struct {
	// URL starts with ldaps://, or with ldap:// for StartTLS.
	URL string
	// Roots is nil for the system's authorities.
	Roots *x509.CertPool
	// Bind is empty to read anonymously.
	Bind, Password string
	Bases          []string
	Filter         string
	Attributes     []string
}

// Read returns the whole directory, or fails.
func (s Server) Read(ctx context.Context) (l List, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, readPatience, fmt.Errorf("it took over %v", readPatience))
	defer cancel()
	conn, replica, err := s.connect(ctx)
	if err != nil {
		return l, explain(ctx, err)
	}
	defer conn.Close()
	l.Replicas = []string{replica}
	l.Search = wire.Digest("search/1", append([]string{s.URL, s.Bind, s.Filter}, slices.Sorted(slices.Values(s.Bases))...)).Short()
	for _, base := range s.Bases {
		before := len(l.Accounts)
		if err := s.search(conn, base, &l); err != nil {
			return l, fmt.Errorf("under %s, after %d accounts: %w", base, len(l.Accounts)-before, explain(ctx, err))
		} else if len(l.Accounts) == before {
			return l, fmt.Errorf("%w under %s; check --base, --filter, and what --bind may read", ErrEmpty, base)
		}
	}
	return l, nil
}

// connect also tells the machine that answers from the others with its name, by its address and its certificate.
func (s Server) connect(ctx context.Context) (_ *ldap.Conn, replica string, _ error) {
	u, err := url.Parse(s.URL)
	if err != nil || u.User != nil || u.Hostname() == "" || strings.Trim(u.Path, "/") != "" {
		return nil, "", errBadURL
	}
	port, known := map[string]string{"ldaps": ldap.DefaultLdapsPort, "ldap": ldap.DefaultLdapPort}[u.Scheme]
	if !known {
		return nil, "", errBadURL
	} else if u.Port() != "" {
		port = u.Port()
	}
	raw, err := (&net.Dialer{Timeout: pagePatience}).DialContext(ctx, "tcp", net.JoinHostPort(u.Hostname(), port))
	if err != nil {
		return nil, "", err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	config := &tls.Config{ServerName: u.Hostname(), RootCAs: s.Roots}
	conn, err := secure(raw, config, u.Scheme == "ldaps")
	if err == nil && s.Bind != "" {
		err = conn.Bind(s.Bind, s.Password)
	}
	if err != nil {
		return nil, "", err
	}
	state, _ := conn.TLSConnectionState()
	return conn, wire.Digest("replica/1", [][]byte{[]byte(raw.RemoteAddr().String()), state.PeerCertificates[0].Raw}).Short(), nil
}

var errBadURL = errors.New("a server is written as ldaps://HOST[:PORT], or as ldap://HOST[:PORT] for StartTLS")

func secure(raw net.Conn, config *tls.Config, atOnce bool) (*ldap.Conn, error) {
	if err := raw.SetDeadline(time.Now().Add(pagePatience)); err != nil {
		return nil, err
	}
	defer raw.SetDeadline(time.Time{}) //nolint:errcheck // the next read says that it is closed
	if atOnce {
		encrypted := tls.Client(raw, config)
		if err := encrypted.Handshake(); err != nil {
			return nil, err
		}
		return start(encrypted, true), nil
	}
	conn := start(raw, false)
	if err := conn.StartTLS(config); err != nil {
		return nil, fmt.Errorf("starting TLS, without which nothing is sent: %w", err)
	}
	return conn, nil
}

func start(c net.Conn, encrypted bool) *ldap.Conn {
	conn := ldap.NewConn(c, encrypted)
	conn.SetTimeout(pagePatience)
	conn.Start()
	return conn
}

// search pages by itself, since the library would take a page that says nothing of the next for the last.
func (s Server) search(conn *ldap.Conn, base string, l *List) error {
	paging := ldap.NewControlPaging(pageSize)
	request := &ldap.SearchRequest{
		BaseDN: base, Scope: ldap.ScopeWholeSubtree, Filter: s.Filter, Attributes: slices.Concat(s.Attributes, stateAttributes), Controls: []ldap.Control{paging},
	}
	for now := time.Now(); len(l.Accounts) <= MaxAccounts; {
		page, err := conn.Search(request)
		if ldap.IsErrorWithCode(err, ldap.LDAPResultAdminLimitExceeded) && len(paging.Cookie) == 0 && paging.PagingSize > 1 {
			paging.PagingSize /= 2 // the server allows only smaller pages
			continue
		} else if err != nil {
			return err
		}
		if elsewhere := slices.DeleteFunc(page.Referrals, holdsNoStaff.MatchString); len(elsewhere) > 0 {
			return fmt.Errorf("part of the directory is at %.100s, and referrals are not followed; give a --base for each part that is on this server, or use a global catalog", elsewhere[0])
		}
		for i, e := range page.Entries {
			if l.Unread == nil {
				l.Unread = unread(conn, e, i == 0)
			}
			a, err := s.account(e, now)
			if err != nil {
				return fmt.Errorf("%.100s: %w", e.DN, err)
			}
			if a.Entry.Replica = l.Replicas[0]; len(a.Names) > 0 || a.ID != "" {
				l.Accounts = append(l.Accounts, a)
			}
		}
		next, paged := ldap.FindControl(page.Controls, ldap.ControlTypePaging).(*ldap.ControlPaging)
		if !paged && len(paging.Cookie) > 0 {
			return errors.New("a page does not say whether it is the last")
		} else if !paged || len(next.Cookie) == 0 {
			return nil
		}
		paging.SetCookie(next.Cookie)
	}
	return fmt.Errorf("%w: a list holds at most %d accounts", wire.ErrOversized, MaxAccounts)
}

// holdsNoStaff matches the referrals that Active Directory adds to every search of a whole domain.
var holdsNoStaff = regexp.MustCompile(`(?i)^ldaps?://[^/]*/(DC=(Domain|Forest)DnsZones|CN=Configuration),`)

// explain adds advice to an error.
func explain(ctx context.Context, err error) error {
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case ldap.IsErrorAnyOf(err, ldap.LDAPResultSizeLimitExceeded, ldap.LDAPResultAdminLimitExceeded):
		return fmt.Errorf("%w; let --bind read every page, as with size.prtotal=unlimited in OpenLDAP's limits", err)
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return fmt.Errorf("%w; give its authority's certificate with --ca", err)
	}
	return err
}
