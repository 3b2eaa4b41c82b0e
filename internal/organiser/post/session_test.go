package post

import (
	"encoding/base64"
	"errors"
	"net"
	"net/mail"
	"net/textproto"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/emersion/go-smtp"
)

// scripted connects to a server that answers each line with the next reply, and then does the rest.
func scripted(t *testing.T, replies []string, rest func(server *textproto.Conn, heard []string)) *Connection {
	ours, theirs := net.Pipe()
	done := make(chan struct{})
	t.Cleanup(func() {
		ours.Close()
		<-done
	})
	go func() {
		defer close(done)
		server := textproto.NewConn(theirs)
		defer server.Close()
		server.PrintfLine("220 ready")
		var heard []string
		for _, reply := range replies {
			line, _ := server.ReadLine()
			heard = append(heard, line)
			server.PrintfLine("%s", reply)
		}
		rest(server, heard)
	}()
	return &Connection{conn: ours, client: smtp.NewClient(ours), from: &mail.Address{Address: "polls@example.org"}}
}

func TestLoginTakesAnyPrompt(t *testing.T) {
	encode := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	prompts := []string{"334 " + encode("User Name\x00"), "334 " + encode("Password\x00"), "235 welcome"}
	answers := []string{encode("ann"), encode("secret")}
	for first := range 2 { // a server may take the name from the command, or ask for it
		c := scripted(t, append([]string{"250-hello\r\n250 AUTH LOGIN"}, prompts[first:]...), func(_ *textproto.Conn, heard []string) {
			if heard[1] != "AUTH LOGIN "+answers[0] || !slices.Equal(heard[2:], answers[first:]) {
				t.Errorf("the server heard %q", heard)
			}
		})
		if err := c.logIn(Server{User: "ann", Password: "secret"}); err != nil {
			t.Error(err)
		}
	}
}

func TestAServerHasTenMinutesToConfirmAMessage(t *testing.T) {
	for delay, confirms := range map[time.Duration]bool{9 * time.Minute: true, 11 * time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			c := scripted(t, []string{"250 hello", "250 sender", "250 recipient", "354 go on"}, func(server *textproto.Conn, _ []string) {
				server.ReadDotBytes()
				time.Sleep(delay)
				server.PrintfLine("250 taken")
			})
			err := c.Send(t.Context(), Message{ID: "1", To: mail.Address{Address: "ann@example.org"}})
			failure, failed := errors.AsType[*Error](err)
			if failed == confirms || (failed && failure.Blame != Unconfirmed) {
				t.Errorf("after %s: %v", delay, err)
			}
		})
	}
}

func TestADailyLimitIsNotTheAddresssFault(t *testing.T) {
	for reply, want := range map[string]Blame{
		"554 5.2.0 STOREDRV.Submission.Exception:SubmissionQuotaExceededException": Busy,
		"550 5.4.5 Daily user sending limit exceeded":                              Busy,
		"554 5.2.0 That mailbox is closed":                                         Rejected,
	} {
		c := scripted(t, []string{"250 hello", "250 sender", "250 recipient", "354 go on"}, func(server *textproto.Conn, _ []string) {
			server.ReadDotBytes()
			server.PrintfLine("%s", reply)
		})
		err := c.Send(t.Context(), Message{ID: "1", To: mail.Address{Address: "ann@example.org"}})
		if failure, ok := errors.AsType[*Error](err); !ok || failure.Blame != want {
			t.Errorf("%s gives %#v", reply, err)
		}
	}
}

func TestABounceIsAskedToLeaveTheLinkOut(t *testing.T) {
	for hello, want := range map[string]string{"250-hello\r\n250 DSN": " RET=HDRS", "250 hello": ""} {
		c := scripted(t, []string{hello, "550 no"}, func(_ *textproto.Conn, heard []string) {
			if heard[1] != "MAIL FROM:<polls@example.org>"+want {
				t.Errorf("the server heard %q", heard)
			}
		})
		c.Send(t.Context(), Message{ID: "1", To: mail.Address{Address: "ann@example.org"}})
	}
}
