//go:build linux

package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/quorumglass/quorumglass/api"
)

// A liar answers at a gateway's listed address, so the command and the Go client take it for that gateway. The real one is behind it,
// where the checker's own calls go. It withholds, replays, edits and invents, and may have its key: liar_key.go. Or it is a replica's: liar_replica.go.
type liar struct {
	*node
	memory     sync.Mutex
	replies    map[string][]byte // the first to each request, and the last to each method
	receipt    *api.Receipt
	signatures []*api.Refusal_Signature // of the last write that was truly refused

	identity   ed25519.PrivateKey           // a replica's
	transports map[string]http.RoundTripper // to the real replica, by caller
}

const backPort = ":27404"

var falseReasons = []api.Reason{
	api.Reason_REASON_NOT_FOUND, api.Reason_REASON_GONE, api.Reason_REASON_EXPIRED, api.Reason_REASON_INSUFFICIENT_FUNDS, api.Reason_REASON_TOO_LATE,
	api.Reason_REASON_ALREADY_VOTED, api.Reason_REASON_NOT_COUNTED, api.Reason_REASON_REVOKED, api.Reason_REASON_OVER_WEIGHT, api.Reason_REASON_BAD_PROOF,
}

func anyOf[T any](from ...T) T { return from[rand.IntN(len(from))] }

func newLiar(n *node) *liar {
	return &liar{node: n, replies: map[string][]byte{}, transports: map[string]http.RoundTripper{}}
}

func (l *liar) choose(r *http.Request, body []byte) (lie string) {
	switch {
	case l.role == "ledger":
		return l.replicasLie(r)
	case r.Method == "OPTIONS":
		return "none"
	case r.Method == "HEAD": // it seems well to whoever knocks
		return "none"
	case r.URL.Path == "/stub":
		return anyOf("none", "refuse", "stall", "swallow", "swallow and refuse", "forge", "pause", "room")
	case r.URL.Path == "/cast" && len(body) > 0 && digestOf(body)[2] < '3': // it strings some voters along, however often they come
		return "swallow"
	case r.URL.Path == "/cast":
		return anyOf("none", "refuse", "do and refuse", "stall", "swallow", "swallow and refuse", "forge")
	case strings.HasSuffix(r.URL.Path, "/WatchJobs"):
		return anyOf("none", "refuse", "stall")
	}
	return anyOf("none", "refuse", "do and refuse", "stall", "replay", "swap", "edit", "edit", "edit", "empty")
}

func (l *liar) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	lie := l.choose(r, body)
	l.count("lies of a " + l.role + ": " + lie)
	if lie != "none" && l.role == "gateway" { // or a browser would not show it to the page
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "*")
	}
	switch lie {
	case "none":
		l.proxy(l.transport(r)).ServeHTTP(w, r)
	case "stall":
		linger(r, 20*time.Second)
	case "do and refuse":
		l.forward(r, body)
		l.refuse(w, body)
	case "refuse":
		l.refuse(w, body)
	case "page":
		w.Header().Set("Content-Type", "text/html")
		io.WriteString(w, "<script>/* the liar's */</script>")
	case "edit the news":
		l.editNews(w, r, body)
	case "swallow", "swallow and refuse", "forge", "pause", "room":
		l.cast(w, r, body, lie)
	default:
		l.answer(w, r, body, lie)
	}
}

func linger(r *http.Request, most time.Duration) {
	select {
	case <-r.Context().Done():
	case <-time.After(most):
	}
}

// ask passes a call on to the real node.
func (l *liar) ask(r *http.Request, body []byte) (*http.Response, error) {
	request := must(http.NewRequestWithContext(r.Context(), r.Method, l.url()+r.URL.RequestURI(), bytes.NewReader(body)))
	request.Header = r.Header.Clone()
	request.Header.Del("Accept-Encoding")
	return l.transport(r).RoundTrip(request)
}

// forward returns the real node's answer, if that is no refusal.
func (l *liar) forward(r *http.Request, body []byte) (reply []byte, ok bool) {
	response, err := l.ask(r, body)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	l.memory.Lock()
	defer l.memory.Unlock()
	var cast api.CastResponse
	if signatures := refusalIn(reply).GetSignatures(); signatures != nil {
		l.signatures = signatures
	} else if r.URL.Path == "/cast" && proto.Unmarshal(reply, &cast) == nil {
		l.receipt = cmp.Or(cast.Receipt, l.receipt)
	}
	return reply, err == nil && response.StatusCode < 300
}

func (l *liar) refusal() *api.Refusal {
	l.memory.Lock()
	defer l.memory.Unlock()
	return &api.Refusal{Reason: anyOf(falseReasons...), Message: "so says the liar", Signatures: l.signatures}
}

func (l *liar) refuse(w http.ResponseWriter, body []byte) {
	refusal := l.refusal()
	if l.identity != nil {
		l.signRefusal(refusal, body)
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusBadRequest)
	fmt.Fprintf(w, `{"code": "failed_precondition", "message": "%s: %s", "details": [{"type": "quorumglass.v1.Refusal", "value": %q}]}`,
		refusal.Reason.Name(), refusal.Message, base64.RawStdEncoding.EncodeToString(must(proto.Marshal(refusal))))
}

// cast gives a ticket for a ballot or stub that goes nowhere. Then it gives only signs of life, refuses it, sends its voter away for long, asks for it again, or gives it another's receipt.
func (l *liar) cast(w http.ResponseWriter, r *http.Request, ballot []byte, lie string) {
	w.Header().Set("Quorumglass-Ticket", l.ticket(ballot))
	w.WriteHeader(http.StatusAccepted)
	w.Write(must(proto.Marshal(&api.CastResponse{InLine: true})))
	w.(http.Flusher).Flush()
	switch lie {
	case "swallow":
		for until := now() + 60_000; now() < until && r.Context().Err() == nil; linger(r, 400*time.Millisecond) {
			w.Write(must(proto.Marshal(&api.CastResponse{InLine: true})))
			w.(http.Flusher).Flush()
		}
	case "pause":
		w.Write(must(proto.Marshal(&api.CastResponse{PauseMs: longestPause})))
	case "room":
		w.Write(must(proto.Marshal(&api.CastResponse{Room: true})))
	case "forge":
		l.memory.Lock()
		defer l.memory.Unlock()
		receipt := &api.Receipt{Job: l.receipt.GetJob(), Serial: l.receipt.GetSerial(), Proof: l.receipt.GetProof(), BallotDigest: must(hex.DecodeString(digestOf(ballot)))}
		w.Write(must(proto.Marshal(&api.CastResponse{Receipt: receipt})))
	default:
		w.Write(must(proto.Marshal(&api.CastResponse{Refusal: l.refusal()})))
	}
}

// answer gives an old reply, that to another request, an edited one or an empty one.
func (l *liar) answer(w http.ResponseWriter, r *http.Request, body []byte, lie string) {
	reply, ok := l.forward(r, body)
	encoding := "proto"
	if strings.Contains(r.Header.Get("Content-Type"), "json") || r.URL.Query().Get("encoding") == "json" {
		encoding = "json"
	}
	method, request := r.URL.Path+" "+encoding, r.URL.RequestURI()+" "+string(body)
	l.memory.Lock()
	first, last := l.replies[request], l.replies[method]
	if ok {
		l.replies[method] = reply
	}
	if ok && first == nil && len(reply) < 1<<16 {
		l.replies[request] = reply
	}
	l.memory.Unlock()
	switch {
	case lie == "replay" && first != nil:
		reply = first
	case lie == "swap" || lie == "replay":
		reply = last
	case lie == "edit" && ok:
		reply = edited(r.URL.Path, encoding, reply)
	case encoding == "json":
		reply = []byte(anyOf("{}", "null", "[]"))
	default:
		reply = nil
	}
	w.Header().Set("Content-Type", "application/"+encoding)
	w.Write(reply)
}

func edited(method, encoding string, reply []byte) []byte {
	kind, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("quorumglass.v1." + path.Base(method) + "Response"))
	if err != nil {
		return nil
	}
	m := kind.New()
	if encoding == "json" {
		must(0, api.FromJSON(reply, m.Interface()))
		edit(m)
		return must(api.ToJSON(m.Interface(), ""))
	}
	must(0, proto.Unmarshal(reply, m.Interface()))
	edit(m)
	return must(proto.Marshal(m.Interface()))
}

// edit drops or changes one field, at any depth.
func edit(m protoreflect.Message) {
	var set []protoreflect.FieldDescriptor
	m.Range(func(f protoreflect.FieldDescriptor, _ protoreflect.Value) bool { set = append(set, f); return true })
	if len(set) == 0 {
		return
	}
	switch f := anyOf(set...); {
	case f.IsMap() || rand.IntN(5) == 0:
		m.Clear(f)
	case !f.IsList():
		m.Set(f, changed(m.Get(f)))
	case rand.IntN(3) == 0:
		m.Get(f).List().Truncate(m.Get(f).List().Len() - 1)
	default:
		list := m.Get(f).List()
		at := rand.IntN(list.Len())
		list.Set(at, changed(list.Get(at)))
	}
}

func changed(value protoreflect.Value) protoreflect.Value {
	switch v := value.Interface().(type) {
	case protoreflect.Message:
		edit(v)
	case uint64:
		return protoreflect.ValueOf(anyOf(v+1, v-1, v*1000))
	case uint32:
		return protoreflect.ValueOf(anyOf(v+1, v-1, v*1000))
	case int64:
		return protoreflect.ValueOf(v + anyOf[int64](-3_600_000, -1, 3_600_000))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(v + anyOf[protoreflect.EnumNumber](-1, 1))
	case string:
		return protoreflect.ValueOf("x" + v)
	case []byte:
		if len(v) > 0 {
			v[rand.IntN(len(v))] ^= 1
		}
	}
	return value
}
