package relay

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
)

// The parts of SOCKS 5 (RFC 1928) and its passwords (RFC 1929) that Go's own
// client uses. A general server would hide the sockets that the pump needs.
const (
	socksVersion    = 5
	passwordVersion = 1
	methodPassword  = 2
	commandConnect  = 1

	addressIPv4   = 1
	addressDomain = 3
	addressIPv6   = 4

	replyOK      = 0
	replyRefused = 5
)

var errNotSOCKS = errors.New("not a SOCKS 5 connect request with a user name")

// socksReader remembers its first error, after which it reads zeros.
type socksReader struct {
	io.Reader
	err error
}

func (r *socksReader) bytes(n int) []byte {
	data := make([]byte, n)
	if r.err == nil {
		_, r.err = io.ReadFull(r, data)
	}
	return data
}

func (r *socksReader) byte() byte { return r.bytes(1)[0] }

func (r *socksReader) counted() []byte { return r.bytes(int(r.byte())) }

// readRequest takes a client through the handshake, up to the final reply.
func readRequest(conn io.ReadWriter) (user, address string, err error) {
	r := &socksReader{Reader: conn}
	if r.byte() != socksVersion || !slices.Contains(r.counted(), methodPassword) {
		return "", "", errNotSOCKS
	}
	conn.Write([]byte{socksVersion, methodPassword}) // a failure shows in the next read

	r.byte()
	user = string(r.counted())
	r.counted()
	conn.Write([]byte{passwordVersion, replyOK})

	header := r.bytes(4)
	var host string
	switch header[3] {
	case addressIPv4:
		host = net.IP(r.bytes(net.IPv4len)).String()
	case addressIPv6:
		host = net.IP(r.bytes(net.IPv6len)).String()
	case addressDomain:
		host = string(r.counted())
	}
	if header[1] != commandConnect || host == "" {
		return "", "", errNotSOCKS
	}
	port := binary.BigEndian.Uint16(r.bytes(2))
	return user, net.JoinHostPort(host, strconv.Itoa(int(port))), r.err
}

func writeReply(conn io.Writer, reply byte) error {
	_, err := conn.Write([]byte{socksVersion, reply, 0, addressIPv4, 0, 0, 0, 0, 0, 0})
	return err
}

// Connect serves a client's request for a proxy other than the relay. It dials
// where route says, and returns that connection once the client has been told.
func Connect(client net.Conn, route func(user, address string) (string, error)) (net.Conn, error) {
	user, address, err := readRequest(client)
	if err != nil {
		return nil, err
	}
	var server net.Conn
	address, err = route(user, address)
	if err == nil {
		server, err = net.Dial("tcp", address)
	}
	if err != nil {
		return nil, errors.Join(err, writeReply(client, replyRefused))
	}
	writeReply(client, replyOK) // a failure shows in the next read
	return server, nil
}
