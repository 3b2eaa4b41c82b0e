package post

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/textproto"
	"slices"
	"strings"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"

	"github.com/quorumglass/quorumglass/internal/net/outside"
)

func (c *Connection) greet(s Server) error {
	conn, err := secure(c.conn, s)
	if err == nil {
		c.client = smtp.NewClient(conn)
		err = c.client.Hello(s.Hello)
	}
	if reply, ok := errors.AsType[*textproto.Error](err); ok {
		err = &smtp.SMTPError{Code: reply.Code, Message: reply.Msg}
	}
	if _, replied := errors.AsType[*smtp.SMTPError](err); replied {
		return blame(err, Busy, Outage, "The mail server will not talk to this computer, which gave its name as "+s.Hello+".")
	}
	if errors.Is(err, net.ErrClosed) { // as it is once patience has run out
		return fail(Outage, "The mail server took the connection, and then did not answer. It may be overloaded, or this may not be its port, which is usually 587 or 465.")
	}
	if err != nil {
		return fail(Outage, "No encrypted connection could be made to the mail server (%v). Its port is usually 587 or 465.", err)
	}
	return c.logIn(s)
}

// secure does STARTTLS itself, since the library's always begins with "EHLO localhost", at which Google's relay hangs up.
func secure(conn net.Conn, s Server) (net.Conn, error) {
	if s.ImplicitTLS || s.Port == tlsPort || s.Port == amazonTLSPort {
		return tls.Client(conn, &tls.Config{ServerName: s.Host}), nil
	}
	const mostBytes = 64 << 10
	// Whatever this has read ahead is dropped with it, so nothing that came in the clear passes for encrypted.
	text := textproto.NewConn(readingFrom{conn, io.LimitReader(conn, mostBytes)})
	ask := func(command string, want int) (string, error) {
		if err := text.PrintfLine("%s", command); err != nil {
			return "", err
		}
		_, reply, err := text.ReadResponse(want)
		return reply, err
	}
	if _, _, err := text.ReadResponse(220); err != nil {
		return nil, err
	}
	offers, err := ask("EHLO "+s.Hello, 250)
	switch isLocal := outside.IsLocal(s.Host); {
	case err != nil:
	case slices.Contains(strings.Split(strings.ToUpper(offers), "\n"), "STARTTLS"):
		_, err = ask("STARTTLS", 220)
		// A server on this computer may want TLS before a login, but no authority certifies its name.
		conn = tls.Client(conn, &tls.Config{ServerName: s.Host, InsecureSkipVerify: isLocal})
	case !isLocal:
		err = errors.New("it does not offer STARTTLS")
	}
	// The library waits for the greeting, which has been read.
	return readingFrom{conn, io.MultiReader(strings.NewReader("220 ready\r\n"), conn)}, err
}

type readingFrom struct {
	net.Conn
	reader io.Reader
}

func (r readingFrom) Read(p []byte) (int, error) { return r.reader.Read(p) }

func (c *Connection) logIn(s Server) error {
	if s.OAuth.Provider != "" {
		return blame(c.client.Auth(xoauth2{s.User, s.Password}), Busy, Settings,
			"The mail server refused the sign-in. Check that the user name is that of the account that signed in, and that it may send by SMTP.")
	}
	if s.User == "" {
		return nil
	}
	login := sasl.NewPlainClient("", s.User, s.Password)
	if !c.client.SupportsAuth(sasl.Plain) {
		login = loginAuth{s.User, s.Password}
	}
	return blame(c.client.Auth(login), Busy, Settings,
		"The mail server refused the user name or password. Check them. Microsoft 365 and Google want OAuth instead, and some others an app password.")
}

// loginAuth is the mechanism LOGIN. Servers word the password's prompt as they like, and the library's client takes only one wording.
type loginAuth struct{ user, password string }

func (l loginAuth) Start() (string, []byte, error) { return sasl.Login, []byte(l.user), nil }

// Next keeps the password from a server that has ignored the first response, and would log it as a name.
func (l loginAuth) Next(prompt []byte) ([]byte, error) {
	if strings.HasPrefix(strings.ToLower(string(prompt)), "user") {
		return []byte(l.user), nil
	}
	return []byte(l.password), nil
}

// xoauth2 is the one mechanism for tokens that both Google and Microsoft take.
type xoauth2 struct{ user, token string }

func (x xoauth2) Start() (string, []byte, error) {
	return "XOAUTH2", []byte("user=" + x.user + "\x01auth=Bearer " + x.token + "\x01\x01"), nil
}

// Next is called only with the details of a refusal. An empty line asks for the refusal itself.
func (xoauth2) Next([]byte) ([]byte, error) { return []byte{}, nil }
