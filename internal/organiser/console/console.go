// Package console serves the organiser's web app to a browser on the same computer, or to a team who sign in.
// Either way, each request for data comes through [Console.guard], which says whose it is, and [Console.mount], which checks their role.
//
// On one computer, other sites in that browser, and other users, can send it requests
// too. So every request for data needs a token that is new at each start. The page
// takes it from the fragment of its first address and sends it in a header. It is
// never a cookie, which the browser would add to other sites' requests and hand to
// every other port of this computer.
package console

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/signin"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/web"
)

const (
	// ticketLife is how long an address from [caller.ticket] opens its file.
	ticketLife = 5 * time.Minute
	maxJSON    = 8 << 20
	maxRoll    = 64 << 20
	maxBackup  = 1 << 40
)

// Demo is what the console offers on the demo's network.
type Demo struct {
	// Mailbox is the page that shows all the mail that is sent.
	Mailbox string `json:"mailbox"`
	// Closes is when a new poll closes, and Roll a file of voters to try.
	Closes string `json:"-"`
	Roll   []byte `json:"-"`
}

// A Console has either a token or an entrance.
type Console struct {
	saver      saver
	paperSaver saver // apart, since signing waits for the network
	authoriser authoriser
	// desk is in nobody's hands. A route has its caller's.
	desk     *organiser.Desk
	demo     *Demo
	token    string
	entrance *entrance
	listener net.Listener
	// passphrase is that of backups. It is empty until one is known.
	passphrase atomic.Value
}

// Listen takes any free port if port is 0. Demo may be nil.
func Listen(desk *organiser.Desk, port int, demo *Demo) (*Console, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
	if err != nil {
		return nil, err
	}
	return &Console{desk: desk.As(staff.Nobody), demo: demo, token: rand.Text(), listener: listener}, nil
}

// URL logs in whoever opens it, unless the console is shared.
func (c *Console) URL() string {
	if c.entrance != nil {
		return c.entrance.url
	}
	return fmt.Sprintf("http://%s/#token=%s", c.listener.Addr(), c.token)
}

// NewServer puts no limit on a body's whole time, since a backup may be large.
func NewServer(handler http.Handler) *http.Server {
	return &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10}
}

// Serve also runs the desk, until ctx ends.
func (c *Console) Serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	server := NewServer(c.handler())
	if c.entrance != nil {
		server.ErrorLog = slog.NewLogLogger(c.entrance.log.Handler(), slog.LevelDebug) // any stranger can fail a handshake
	}
	served := make(chan error, 1)
	go func() {
		served <- server.Serve(c.listener)
		cancel()
	}()
	c.desk.Run(ctx)
	server.Close()
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (c *Console) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", web.Console())
	mux.Handle("GET "+web.StaticPath, web.Static())
	routes := http.NewServeMux()
	for _, to := range c.routes() {
		c.mount(routes, to)
	}
	mux.Handle("/api/", c.guard(routes))
	mux.Handle("GET /files/", c.guard(routes))
	if c.entrance != nil { // whose cookie goes to no other name than its own
		mux.HandleFunc("GET /sign-in", c.entrance.Begin)
		mux.HandleFunc("GET "+signin.CallbackPath, c.finishSignIn)
		return mux
	}
	_, port, _ := net.SplitHostPort(c.listener.Addr().String())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A site whose name has been pointed at 127.0.0.1 still sends its own name.
		if r.Host != "127.0.0.1:"+port && r.Host != "localhost:"+port {
			http.Error(w, "Open the address that the console printed.", http.StatusMisdirectedRequest)
			return
		}
		mux.ServeHTTP(w, r)
	})
}
