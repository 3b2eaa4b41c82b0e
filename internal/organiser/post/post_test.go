package post

import (
	"bytes"
	"mime"
	"net"
	"net/mail"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-smtp"
)

func TestARollCannotAddHeaders(t *testing.T) {
	const hostile = "Zoë\r\nBcc: spy@example.org"
	m := Message{ID: "1", To: mail.Address{Name: hostile, Address: "zoe@example.org"}, Subject: "Vote\r\nBcc: spy@example.org", Body: hostile}
	parsed, err := mail.ReadMessage(bytes.NewReader(m.encode(&mail.Address{Address: "polls@example.org"})))
	if err != nil || parsed.Header.Get("Bcc") != "" {
		t.Errorf("got %v, %v", parsed, err)
	}
}

func TestNothingGoesToAnotherComputerInTheClear(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	plain := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return nil, nil }))
	defer plain.Close()
	go plain.Serve(listener)
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	err = (&Connection{conn: conn}).greet(Server{Hello: "example.org", Host: "mail.example.org", Port: 25})
	if err == nil || !strings.Contains(err.Error(), "No encrypted connection") {
		t.Errorf("got %v", err)
	}
}

func TestAServerThatHangsIsNotBlamedOnEncryption(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // which accepts nobody
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c := &Connection{conn: conn}
	defer c.limit(t.Context(), 10*time.Millisecond)()
	if err := c.greet(Server{Hello: "example.org", Host: "mail.example.org", Port: 25}); err == nil || !strings.Contains(err.Error(), "did not answer") {
		t.Errorf("got %v", err)
	}
}

func TestNoLineIsTooLongForAMailServer(t *testing.T) {
	long := strings.Repeat("投票", 100)
	text := Message{ID: "1", To: mail.Address{Name: long, Address: "li@example.org"}, Subject: long}.encode(&mail.Address{Address: "polls@example.org"})
	for line := range bytes.Lines(text) {
		if len(line) > 1000 {
			t.Errorf("a line has %d bytes: %.20s", len(line), line)
		}
	}
	parsed, err := mail.ReadMessage(bytes.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	if subject, err := new(mime.WordDecoder).DecodeHeader(parsed.Header.Get("Subject")); subject != long {
		t.Errorf("got %q, %v", subject, err)
	}
}
