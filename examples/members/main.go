// Command members is an example of a site that decides for itself who may vote.
// It checks a member's password, signs a pass with the poll's registrar key, and
// sends the member's browser on to the voting page. See README.md.
package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client"
)

type config struct {
	genesis, gateway, registrar, members string
	poll                                 uint64
}

func main() {
	var c config
	flag.StringVar(&c.genesis, "genesis", os.Getenv("QUORUMGLASS_GENESIS"), "the network's genesis `file`")
	flag.StringVar(&c.gateway, "gateway", os.Getenv("QUORUMGLASS_GATEWAY"), "the `URL` of the gateway whose voting page members use")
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
	genesis, genesisErr := client.LoadGenesis(c.genesis)
	registrar, registrarErr := client.LoadKey(c.registrar)
	members, membersErr := readMembers(c.members)
	if err := errors.Join(genesisErr, registrarErr, membersErr); err != nil {
		return nil, err
	}
	gateways := strings.Split(c.gateway, ",")
	network, err := client.New(client.Config{Genesis: genesis, Gateways: gateways})
	if err != nil {
		return nil, err
	}
	defer network.Close() // issuing needs no connection
	job, err := network.Job(ctx, c.poll)
	if err != nil {
		return nil, err
	}
	spec := job.Spec()
	if !ed25519.PublicKey(spec.GetRegistrar()).Equal(registrar.Public()) {
		return nil, fmt.Errorf("%s is not the registrar of poll %d", c.registrar, c.poll)
	}
	if room := min(uint64(spec.GetMaxVoters()), spec.GetMaxWeight()); uint64(len(members)) > room {
		return nil, fmt.Errorf("poll %d has room for %d voters, not %d", c.poll, room, len(members))
	}
	link := func(serial uint32) string {
		return strings.TrimRight(gateways[0], "/") + "/vote#" + network.Issue(registrar, c.poll, serial, 1).Text()
	}
	return newSite(spec.GetTitle(), members, link), nil
}
