package post

import (
	"bytes"
	"fmt"
	"mime"
	"mime/multipart"
	"mime/quotedprintable"
	"net/mail"
	"net/textproto"
	"strings"
	"time"
)

// A Message has one recipient. Sending it again with the same ID lets a mailbox see that it is a repeat.
type Message struct {
	ID      string
	To      mail.Address
	Subject string
	// Body is plain text, and HTML says the same. The reader's program shows one of them.
	Body, HTML string
}

// A relay that counts clicks rewrites each link to go through its own servers, and a link is a pass.
// No standard turns that off, so each relay is told in its own words.
var untracked = [][2]string{
	{"X-SMTPAPI", `{"filters":{"clicktrack":{"settings":{"enable":0}},"opentrack":{"settings":{"enable":0}}}}`}, // SendGrid
	{"X-MSYS-API", `{"options":{"click_tracking":false,"open_tracking":false}}`},                                // SparkPost
	{"X-Mailgun-Track", "no"}, {"X-Mailgun-Track-Clicks", "no"},
	{"X-Mailjet-TrackClick", "0"}, {"X-Mailjet-TrackOpen", "0"},
	{"X-PM-TrackLinks", "None"}, {"X-PM-TrackOpens", "false"}, // Postmark
	{"X-MC-Track", "none"}, // Mandrill
}

// UntrackedLink has the attributes that say the same of one link in HTML, to SendGrid and Amazon SES.
const UntrackedLink = `clicktracking="off" ses:no-track`

// encode writes to a buffer, which cannot fail.
func (m Message) encode(from *mail.Address) []byte {
	var text bytes.Buffer
	parts := multipart.NewWriter(&text)
	for _, field := range append([][2]string{
		{"From", from.String()},
		{"To", m.To.String()},
		{"Subject", mime.QEncoding.Encode("utf-8", m.Subject)}, // which also encodes a line break
		{"Date", time.Now().Format(time.RFC1123Z)},
		{"Message-ID", "<" + m.ID + "@" + domainOf(from.Address) + ">"},
		{"Auto-Submitted", "auto-generated"}, // so that no out-of-office reply quotes the link
		{"MIME-Version", "1.0"},
		{"Content-Type", "multipart/alternative; boundary=" + parts.Boundary()},
	}, untracked...) {
		fmt.Fprintf(&text, "%s: %s\r\n", field[0], strings.ReplaceAll(field[1], "?= =?", "?=\r\n =?")) // servers refuse a long line
	}
	text.WriteString("\r\n")
	for _, form := range [][2]string{{"text/plain", m.Body}, {"text/html", m.HTML}} {
		part, _ := parts.CreatePart(textproto.MIMEHeader{"Content-Type": {form[0] + "; charset=utf-8"}, "Content-Transfer-Encoding": {"quoted-printable"}})
		body := quotedprintable.NewWriter(part)
		body.Write([]byte(form[1]))
		body.Close()
	}
	parts.Close()
	return text.Bytes()
}
