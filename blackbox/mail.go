//go:build linux

package main

import (
	"encoding/json"
	"io"
	"log"
	"math/rand/v2"
	"mime/quotedprintable"
	"net"
	"regexp"
	"slices"
	"strings"

	"github.com/emersion/go-smtp"
)

// serveMail takes every message, and returns its port on 127.0.0.1. Now and then it hangs up before it has said that it took one.
func (u *user) serveMail() (port int) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := smtp.NewServer(smtp.BackendFunc(func(c *smtp.Conn) (smtp.Session, error) { return &delivery{user: u, conn: c.Conn()}, nil }))
	server.ErrorLog = log.New(io.Discard, "", 0)
	go server.Serve(listener)
	return listener.Addr().(*net.TCPAddr).Port
}

// A mailbox has what one poll's voters were sent.
type mailbox struct {
	invitations, reminders []Pass
	links                  map[int64]string // by voter number
}

// mailbox is called within record.
func (u *user) mailbox(job int64) *mailbox {
	if u.mailed[job] == nil {
		u.mailed[job] = &mailbox{links: map[int64]string{}}
	}
	return u.mailed[job]
}

type delivery struct {
	*user
	conn net.Conn
	to   string
}

func (d *delivery) Mail(string, *smtp.MailOptions) error      { return nil }
func (d *delivery) Rcpt(to string, _ *smtp.RcptOptions) error { d.to = to; return nil }
func (d *delivery) Reset()                                    {}
func (d *delivery) Logout() error                             { return nil }

var votingLink = regexp.MustCompile(`/vote#(qg[\w-]+)`)

func (d *delivery) Data(r io.Reader) error {
	raw, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	head, body, _ := strings.Cut(string(raw), "quoted-printable")
	text, _ := io.ReadAll(quotedprintable.NewReader(strings.NewReader(body)))
	link := votingLink.FindSubmatch(text)
	if link == nil { // a test
		return nil
	}
	job, serial := termsOf(string(link[1]))
	kind, isRepeat := "invitations", false
	if strings.Contains(head, "Subject: Reminder") {
		kind = "reminders"
	}
	d.record(func() {
		box := d.mailbox(job)
		pile := map[string]*[]Pass{"invitations": &box.invitations, "reminders": &box.reminders}[kind]
		isRepeat = slices.Contains(*pile, Pass{serial, d.to})
		*pile, box.links[serial] = append(*pile, Pass{serial, d.to}), string(link[1])
	})
	d.count(kind)
	if !isRepeat && rand.IntN(25) == 0 { // a second hang-up would put the message off for minutes
		d.mishaps.Add(1)
		d.conn.Close()
	}
	return nil
}

// collectMail notes what an errand's voters were sent.
func (u *user) collectMail(e *Errand) {
	u.record(func() {
		e.Invited, e.Mailed, e.Reminders = true, u.mailbox(e.Job).invitations, u.mailbox(e.Job).reminders
	})
	e.MayRepeat += int(u.mishaps.Swap(0))
}

func asJSON(value any) []byte { return must(json.Marshal(value)) }
