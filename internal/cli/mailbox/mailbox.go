// Package mailbox is a mail server that delivers nothing: it keeps what it is sent,
// and shows that on a page. It is for the demo and for tests.
package mailbox

import (
	_ "embed"
	"html/template"
	"io"
	"mime"
	"mime/multipart"
	"net"
	"net/http"
	"net/mail"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/emersion/go-smtp"
)

const (
	maxKept  = 20_000
	maxShown = 50
	maxBytes = 64 << 10
)

// A Message is one of package post, decoded.
type Message struct {
	To, Subject, Body, HTML string
	Time                    time.Time
}

var votingLink = regexp.MustCompile(`https?://\S+/vote#\S+`)

// Link returns the message's first voting link, if it has one.
func (m Message) Link() string { return votingLink.FindString(m.Body) }

// A Mailbox is also the handler of its page.
type Mailbox struct {
	// Port is on 127.0.0.1.
	Port   int
	server *smtp.Server
	admit  func(Message) error

	mu       sync.Mutex
	messages []Message
}

// Start listens on a free port. Each message is first given to admit, whose error refuses it.
func Start(admit func(Message) error) (*Mailbox, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	m := &Mailbox{Port: listener.Addr().(*net.TCPAddr).Port, admit: admit}
	m.server = smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return &session{box: m}, nil }))
	m.server.MaxMessageBytes, m.server.ReadTimeout, m.server.EnableSMTPUTF8 = maxBytes, time.Minute, true
	go m.server.Serve(listener)
	return m, nil
}

func (m *Mailbox) Close() error { return m.server.Close() }

// Messages returns those that were taken, the oldest first.
func (m *Mailbox) Messages() []Message {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.messages)
}

//go:embed mailbox.html
var pageHTML string

func (m *Mailbox) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	search := strings.ToLower(strings.TrimSpace(r.FormValue("to")))
	found := slices.DeleteFunc(m.Messages(), func(message Message) bool { return !strings.Contains(strings.ToLower(message.To), search) })
	slices.Reverse(found)
	page := template.Must(template.New("").Parse(pageHTML))
	page.Execute(w, map[string]any{"Search": search, "Found": len(found), "Messages": found[:min(len(found), maxShown)]})
}

type session struct {
	box *Mailbox
	to  string
}

func (s *session) Reset()                               {}
func (s *session) Logout() error                        { return nil }
func (s *session) Mail(string, *smtp.MailOptions) error { return nil }

func (s *session) Rcpt(to string, _ *smtp.RcptOptions) error {
	s.to = to
	return nil
}

func (s *session) Data(r io.Reader) error {
	parsed, err := mail.ReadMessage(r)
	if err != nil {
		return err
	}
	subject, err := new(mime.WordDecoder).DecodeHeader(parsed.Header.Get("Subject"))
	if err != nil {
		return err
	}
	_, parameters, err := mime.ParseMediaType(parsed.Header.Get("Content-Type"))
	if err != nil {
		return err
	}
	message, parts := Message{To: s.to, Subject: subject, Time: time.Now()}, multipart.NewReader(parsed.Body, parameters["boundary"])
	for _, form := range []*string{&message.Body, &message.HTML} {
		part, err := parts.NextPart()
		if err != nil {
			return err
		}
		text, err := io.ReadAll(part)
		if err != nil {
			return err
		}
		*form = string(text)
	}
	if err := s.box.admit(message); err != nil {
		return err
	}
	s.box.mu.Lock()
	defer s.box.mu.Unlock()
	s.box.messages = append(s.box.messages[max(0, len(s.box.messages)+1-maxKept):], message)
	return nil
}
