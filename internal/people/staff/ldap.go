package staff

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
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
	conn, err := s.connect(ctx)
	if err != nil {
		return l, explain(ctx, err)
	}
	defer conn.Close()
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

func (s Server) connect(ctx context.Context) (*ldap.Conn, error) {
	u, err := url.Parse(s.URL)
	if err != nil || u.User != nil || u.Hostname() == "" || strings.Trim(u.Path, "/") != "" {
		return nil, errBadURL
	}
	port, known := map[string]string{"ldaps": ldap.DefaultLdapsPort, "ldap": ldap.DefaultLdapPort}[u.Scheme]
	if !known {
		return nil, errBadURL
	} else if u.Port() != "" {
		port = u.Port()
	}
	raw, err := (&net.Dialer{Timeout: pagePatience}).DialContext(ctx, "tcp", net.JoinHostPort(u.Hostname(), port))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	config := &tls.Config{ServerName: u.Hostname(), RootCAs: s.Roots}
	conn, err := secure(raw, config, u.Scheme == "ldaps")
	if err == nil && s.Bind != "" {
		err = conn.Bind(s.Bind, s.Password)
	}
	return conn, err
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
		if err != nil {
			return err
		}
		if elsewhere := slices.DeleteFunc(page.Referrals, holdsNoStaff.MatchString); len(elsewhere) > 0 {
			return fmt.Errorf("part of the directory is at %.100s, and referrals are not followed; give a --base for each part that is on this server, or use a global catalog", elsewhere[0])
		}
		for _, e := range page.Entries {
			a, err := s.account(e, now)
			if err != nil {
				return fmt.Errorf("%.100s: %w", e.DN, err)
			}
			if len(a.Names) > 0 || a.ID != "" {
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

var stateAttributes = []string{"entryUUID", "objectGUID", "nsUniqueId", "userAccountControl", "accountExpires", "pwdAccountLockedTime", "pwdEndTime", "nsAccountLock", "shadowExpire"}

func (s Server) account(e *ldap.Entry, now time.Time) (a Account, _ error) {
	for _, attribute := range s.Attributes {
		a.Names = append(a.Names, e.GetEqualFoldAttributeValues(attribute)...)
	}
	guid := e.GetEqualFoldRawAttributeValue("objectGUID")
	a.ID = hex.EncodeToString(guid) + e.GetEqualFoldAttributeValue("entryUUID")
	if a.ID == "" {
		a.ID = e.GetEqualFoldAttributeValue("nsUniqueId")
	}
	if len(guid) > 0 && e.GetEqualFoldAttributeValue("userAccountControl") == "" {
		return a, errors.New("its userAccountControl cannot be read, so it may be disabled; let --bind read that, or leave it out with --filter")
	}
	a.Active = !disabled(e.GetEqualFoldAttributeValue, now)
	return a, nil
}

// disabled reports whether an account is shut for good. One that is locked out for wrong passwords still has a person at work.
func disabled(value func(attribute string) string, now time.Time) bool {
	const (
		accountDisable = 2
		lockedForGood  = "000001010000Z"
		// Windows counts in steps of 100 ns from 1601.
		stepsASecond, secondsTo1970 = 10_000_000, 11_644_473_600
		secondsADay                 = 24 * 60 * 60
	)
	number := func(attribute string) int64 {
		n, _ := strconv.ParseInt(value(attribute), 10, 64) // 0 if it is absent
		return n
	}
	passed := func(end, now int64) bool { return end > 0 && end <= now }
	end, err := time.Parse("20060102150405Z0700", value("pwdEndTime"))
	return slices.Contains([]bool{
		number("userAccountControl")&accountDisable != 0,
		passed(number("accountExpires"), (now.Unix()+secondsTo1970)*stepsASecond),
		value("pwdAccountLockedTime") == lockedForGood,
		err == nil && end.Before(now),
		strings.EqualFold(value("nsAccountLock"), "true"),
		passed(number("shadowExpire"), now.Unix()/secondsADay),
	}, true)
}

// explain leaves out a connection's own port, which would make each failure a new alert.
func explain(ctx context.Context, err error) error {
	if op, ok := errors.AsType[*net.OpError](err); ok {
		err = op.Err
	}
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
