// Command members is an example of a site that decides for itself who may vote.
// It checks a member's password, signs a pass with the poll's registrar key, and
// sends the member's browser on to the voting page. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/client"
)

type config struct {
	genesis, gateway, registrar, members string
	poll                                 uint64
}

func main() {
	var c config
	flag.StringVar(&c.genesis, "genesis", os.Getenv("QUORUMGLASS_GENESIS"), "the network's genesis `file`")
	flag.StringVar(&c.gateway, "gateway", os.Getenv("QUORUMGLASS_GATEWAY"), "a gateway's `URL`")
	flag.StringVar(&c.registrar, "registrar", "registrar.key", "the key `file` that the poll names as its registrar")
	flag.StringVar(&c.members, "members", "members.htpasswd", "the `file` of names and bcrypt hashes")
	flag.Uint64Var(&c.poll, "poll", 1, "the poll's `number`")
	listen := flag.String("listen", "127.0.0.1:8000", "the `address` to serve on")
	flag.Parse()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	handler, err := open(ctx, c)
	cancel()
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("members sign in at http://%s", *listen)
	server := &http.Server{Addr: *listen, Handler: handler, ReadTimeout: 30 * time.Second}
	log.Fatal(server.ListenAndServe())
}

// open finds out now, and not from the first voter, if the passes would be refused.
func open(ctx context.Context, c config) (http.Handler, error) {
	network, networkErr := client.Connect(c.genesis, strings.Split(c.gateway, ",")...)
	registrar, registrarErr := client.LoadKey(c.registrar)
	members, membersErr := readMembers(c.members)
	if err := errors.Join(networkErr, registrarErr, membersErr); err != nil {
		return nil, err
	}
	defer network.Close() // making links needs no connection
	status, err := network.Status(ctx, c.poll)
	if err != nil {
		return nil, err
	}
	roll, err := network.Roll(ctx, registrar, c.poll)
	if err != nil {
		return nil, err
	}
	if len(members) > int(roll.Room()) {
		return nil, fmt.Errorf("poll %d has room for %d voters, not %d", c.poll, roll.Room(), len(members))
	}
	// If the last member's link can be made, so can all.
	if _, _, err := roll.Link(roll.Room()-1, client.Voter{}); err != nil {
		return nil, err
	}
	link := func(number uint32) string {
		link, _, _ := roll.Link(number, client.Voter{})
		return link
	}
	return newSite(status.Title, members, link), nil
}
