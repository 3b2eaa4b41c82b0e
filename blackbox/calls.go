//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// A replica's certificate is self-signed, so this is curl -k.
var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func post(ctx context.Context, url, kind string, body []byte) (*http.Response, error) {
	return postBy(ctx, web, url, kind, body)
}

func postBy(ctx context.Context, by *http.Client, url, kind string, body []byte) (*http.Response, error) {
	request := must(http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(body)))
	if kind != "" {
		request.Header.Set("Content-Type", kind)
	}
	return by.Do(request)
}

// call makes one call, and returns "" or the reason for its refusal.
func call(n *node, method string, timeoutMs int64, request, response proto.Message) string {
	reason, _ := callFor(n, method, timeoutMs, request, response)
	return reason
}

// callFor also returns the refusal itself, if there was one.
func callFor(n *node, method string, timeoutMs int64, request, response proto.Message) (string, *api.Refusal) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(timeoutMs)*time.Millisecond)
	defer cancel()
	if !strings.Contains(method, "/") {
		method = "LedgerService/" + method
	}
	r, err := post(ctx, n.url()+"/quorumglass.v1."+method, "application/proto", must(proto.Marshal(request)))
	if err != nil {
		return "Unavailable", nil
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return "Unavailable", nil
	} else if strings.HasPrefix(r.Header.Get("Content-Type"), "text/html") {
		n.alarm("P41: a %s served a replica's page from its own site", n.role)
		return "Unavailable", nil
	} else if r.StatusCode == 200 {
		return must("", proto.Unmarshal(body, response)), nil
	}
	return n.reason(method, r.StatusCode, body), refusalIn(body)
}

// refusalIn returns the first detail of an error, or nil.
func refusalIn(body []byte) *api.Refusal {
	var failure struct{ Details []struct{ Value string } }
	if json.Unmarshal(body, &failure) != nil || len(failure.Details) == 0 {
		return nil
	}
	data, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(failure.Details[0].Value, "="))
	refusal := new(api.Refusal)
	if proto.Unmarshal(data, refusal) != nil {
		return nil
	}
	return refusal
}

// reason reads a refusal, whose message begins with its name.
func (n *node) reason(method string, status int, body []byte) string {
	var refusal struct{ Message string }
	json.Unmarshal(body, &refusal)
	if reason, _, _ := strings.Cut(refusal.Message, ":"); reason != "" && reason[0] <= 'Z' && !strings.Contains(reason, " ") {
		return reason
	}
	n.alarm("P39: %s answered %s with an error that has no name: %d %.200q", n.role, method, status, body)
	return "Unavailable"
}

func passing(reason string) bool { return reason == "Unavailable" || reason == "Overloaded" }

// persist repeats a call at one gateway after another, for up to a minute. While a replica lies to the gateways, it asks the real replicas.
func (w *world) persist(method string, timeoutMs int64, request, response proto.Message) string {
	nodes := w.gateways
	if w.LyingReplica != "" && !w.replicaReformed.Load() {
		nodes = w.replicas()
	}
	for i, until := 0, now()+60_000; ; i++ {
		if reason := call(nodes[i%len(nodes)], method, timeoutMs, request, response); !passing(reason) || now() > until {
			return reason
		}
		nap(50)
	}
}

func (w *world) command(args ...string) *exec.Cmd {
	cmd := exec.Command(w.bin, args...)
	cmd.Env = []string{"QUORUMGLASS_GENESIS=" + w.genesis, "QUORUMGLASS_GATEWAY=" + strings.Join(w.urls(), ","), "QUORUMGLASS_PASSPHRASE=the console's"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// cli runs the quorumglass command, and returns its output and exit code.
func (w *world) cli(args ...string) (string, int) { return output(w.command(args...)) }

func output(cmd *exec.Cmd) (string, int) {
	out, _ := cmd.CombinedOutput()
	return strings.TrimSpace(string(out)), cmd.ProcessState.ExitCode()
}

func (w *world) mustCLI(args ...string) string {
	out, code := w.cli(args...)
	if code != 0 {
		panic(fmt.Sprint(args[:2], " exited with ", code, ": ", out))
	}
	return out
}

func (w *world) urls() (urls []string) {
	for _, g := range w.gateways {
		urls = append(urls, g.listedURL())
	}
	return urls
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func each[T any](items []T, limit int, do func(T)) {
	var group sync.WaitGroup
	slots := make(chan bool, limit)
	for _, item := range items {
		slots <- true
		group.Go(func() { do(item); <-slots })
	}
	group.Wait()
}
