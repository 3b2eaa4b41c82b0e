//go:build linux

package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"io"
	"log"
	"maps"
	"math/big"
	"net"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// A replica lies through a liar that has its key. Gateways and operators are sent there by their proxies (socks.go). Its peers
// and the checker's own calls reach the real one, so it is honest in the log, and dishonest to those who use it.

func (n *node) lieAsReplica() {
	l := newLiar(n)
	l.identity = n.secret()
	n.impersonate(backPort, l)
}

// impersonate serves on another of a replica's ports, with its key.
func (n *node) impersonate(port string, handler http.Handler) {
	config := &tls.Config{Certificates: certificateOf(n.secret()), ClientAuth: tls.RequestClientCert}
	server := &http.Server{Handler: handler, TLSConfig: config, ErrorLog: log.New(io.Discard, "", 0)}
	go server.ServeTLS(must(net.Listen("tcp", n.ip+port)), "", "")
}

// isMisled is true of a node that a replica has lied to since some instant. SECURITY.md then allows it false lists, and false progress within a stage.
// A replica that its leader lies to has nothing but that leader's word, so only what Q have signed is judged there.
func (n *node) isMisled(since int64) bool {
	return since < n.peerLiedUntil.Load() || (n.role == "gateway" && n.LyingReplica != "" && !n.replicaReformed.Load())
}

// readRelayed notes what a gateway gives of polls that have ended, while a replica lies to it.
func (w *world) readRelayed(g *node) {
	for ; !w.calm.Load(); nap(40) {
		var p *Poll
		w.record(func() {
			if drawn := anyOf(w.Polls...); drawn.Job != nil {
				p = drawn
			}
		})
		if p == nil {
			continue
		}
		request, asked := &api.GetJobRequest{Id: uint64(p.ID)}, "with no proof"
		if anyOf(true, false) {
			request.WithProof, request.AtLeast, asked = true, api.Stage_STAGE_COMPLETE, "with its proof"
		}
		var r api.GetJobResponse
		if !passing(call(g, "GetJob", 2000, request, &r)) {
			w.noteRelayed(p, Relayed{g.name, asked, milestones(r.Job)})
		}
	}
}

func (w *world) noteRelayed(p *Poll, r Relayed) {
	w.count("records relayed while a replica lies")
	w.record(func() {
		if !slices.ContainsFunc(p.Relayed, func(old Relayed) bool { return old.Asked == r.Asked && maps.Equal(old.Milestones, r.Milestones) }) {
			p.Relayed = append(p.Relayed, r)
		}
	})
}

// milestones returns hashes of all that the log has of a poll's record.
func milestones(job *api.Job) map[string]string {
	hashes := map[string]string{"stage": job.GetStage().String()}
	for name, m := range map[string]proto.Message{
		"request": job.GetRequested(), "draw": job.GetDrawn(), "key": job.GetKeyed(), "seal": job.GetSealed(),
		"total": job.GetClosed(), "result": job.GetFinal(), "payment": job.GetPayment(),
	} {
		hashes[name] = hashOf(m)
	}
	return hashes
}

func (n *node) secret() ed25519.PrivateKey {
	_, text, _ := strings.Cut(string(must(os.ReadFile(n.path("keys/identity.key")))), "SECRET")
	return ed25519.NewKeyFromSeed(must(hex.DecodeString(longHex.FindString(text))))
}

func certificateOf(key ed25519.PrivateKey) []tls.Certificate {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(24 * time.Hour)}
	return []tls.Certificate{{Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}, PrivateKey: key}}
}

// transport reaches the real node. A replica is called in the name of the liar's caller, so that it gives what it would have given them.
func (l *liar) transport(r *http.Request) http.RoundTripper {
	if r.TLS == nil {
		return web.Transport
	}
	var caller string
	for _, certificate := range r.TLS.PeerCertificates {
		caller = hex.EncodeToString(certificate.PublicKey.(ed25519.PublicKey))
	}
	l.memory.Lock()
	defer l.memory.Unlock()
	name := caller + r.TLS.ServerName
	if l.transports[name] == nil {
		config := &tls.Config{InsecureSkipVerify: true, ServerName: r.TLS.ServerName}
		for _, n := range l.all {
			if caller != "" && n.key == caller {
				config.Certificates = certificateOf(n.secret())
			}
		}
		l.transports[name] = &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	}
	return l.transports[name]
}

func (l *liar) replicasLie(r *http.Request) string {
	switch {
	case !l.founded.Load() || l.replicaReformed.Load():
		return "none"
	case path.Base(r.URL.Path) == "WatchJobs":
		return anyOf("none", "refuse", "stall", "edit the news", "edit the news")
	}
	return anyOf("none", "refuse", "do and refuse", "stall", "replay", "swap", "edit", "edit", "edit", "empty", "page")
}

// signRefusal signs a false refusal of a write, and gives that one signature in the names of all the replicas.
func (l *liar) signRefusal(refusal *api.Refusal, body []byte) {
	var write api.SubmitRequest
	if proto.Unmarshal(body, &write) != nil || write.Write == nil {
		return
	}
	signature := ed25519.Sign(l.identity, refusalText(l.era, &write, refusal.Reason))
	refusal.Signatures = nil
	for i := range anyOf(1, len(l.replicas())) {
		refusal.Signatures = append(refusal.Signatures, &api.Refusal_Signature{Replica: uint32(i + 1), Signature: signature})
	}
}

// editNews passes a watch on, and edits or hides some of its messages.
func (l *liar) editNews(w http.ResponseWriter, r *http.Request, body []byte) {
	response, err := l.ask(r, body)
	if err != nil {
		return
	}
	defer response.Body.Close()
	w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	for !l.replicaReformed.Load() {
		message, ok := nextMessage(response.Body)
		if !ok {
			return
		}
		switch anyOf("pass", "edit", "hide") {
		case "hide":
			continue
		case "edit":
			message = edited(r.URL.Path, "proto", message)
		}
		w.Write(framed(message))
		w.(http.Flusher).Flush()
	}
}

func framed(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// nextMessage is false at a stream's end.
func nextMessage(stream io.Reader) (message []byte, ok bool) {
	kind, message, err := nextFrame(stream)
	return message, err == nil && kind == 0
}

func nextFrame(stream io.Reader) (kind byte, message []byte, err error) {
	head := make([]byte, 5)
	if _, err := io.ReadFull(stream, head); err != nil {
		return 0, nil, err
	}
	message = make([]byte, binary.BigEndian.Uint32(head[1:]))
	_, err = io.ReadFull(stream, message)
	return head[0], message, err
}
