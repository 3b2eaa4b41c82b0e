package limit

// Given a connection of TLS, a server reads it by itself, and nothing could sort its requests. So the listener does the TLS,
// and the server sees plain HTTP of either version.

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"
)

// Secure returns the connections of one of this package's listeners with their TLS undone. The server
// must take unencrypted HTTP/2. A caller has so long for its handshake, and as long again for its first bytes.
func Secure(inner net.Listener, config *tls.Config, patience time.Duration) net.Listener {
	return securing{inner, config, patience}
}

type securing struct {
	net.Listener
	config   *tls.Config
	patience time.Duration
}

func (l securing) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := accepted.(*Conn)
	s := &secured{Conn: c, tls: tls.Server(beneath{c}, l.config), patience: l.patience, preface: c.reader.preface}
	c.isSecured, c.reader.preface = true, ""
	return s, nil
}

// IsSecured reports whether the connection came with a handshake of its own.
func (c *Conn) IsSecured() bool { return c != nil && c.isSecured }

// A secured is a connection as it is above its TLS.
type secured struct {
	*Conn
	tls      *tls.Conn
	patience time.Duration
	// Only Read uses these.
	hasBegun bool
	preface  preface
}

func (s *secured) Read(buffer []byte) (int, error) {
	if sorter := s.sorter.Load(); sorter != nil {
		return s.readSorted(sorter, buffer)
	}
	if !s.hasBegun {
		s.hasBegun = true
		if err := s.shakeHands(); err != nil {
			return 0, err
		}
	}
	n, err := s.tls.Read(s.preface.bound(buffer))
	if s.preface.endsWith(buffer[:n]) {
		s.beginSorting(s.tls)
	}
	return n, err
}

func (s *secured) shakeHands() error {
	s.SetDeadline(time.Now().Add(s.patience))
	err := s.tls.Handshake()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis gateway speaks only HTTPS. Begin its URL with https://.\n")
	}
	if err != nil {
		s.Conn.Close()
		return err
	}
	return errors.Join(s.SetWriteDeadline(time.Time{}), s.SetReadDeadline(time.Now().Add(s.patience)))
}

func (s *secured) Write(data []byte) (int, error) { return s.relabelTo(s.tls, data) }
func (s *secured) CloseWrite() error              { return s.tls.CloseWrite() }
func (s *secured) Close() error                   { return s.tls.Close() }

// beneath is a connection as it is under any TLS. It takes turns only until its sorter does that.
type beneath struct{ *Conn }

func (b beneath) Read(buffer []byte) (n int, err error) {
	if b.sorter.Load() == nil {
		return b.Conn.Read(buffer)
	}
	n, b.sortedCame, err = b.readDated(buffer)
	return n, err
}

func (b beneath) Write(data []byte) (int, error) { return b.send(data) }
