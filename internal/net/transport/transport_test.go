package transport

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
)

func TestIdentities(t *testing.T) {
	serverPublic, serverKey, _ := ed25519.GenerateKey(nil)
	callerPublic, callerKey, _ := ed25519.GenerateKey(nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Serve(t.Context(), NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "%s %x", r.Proto, Caller(r))
	}), serverKey), listener)

	get := func(client *http.Client) (string, error) {
		defer client.CloseIdleConnections()
		response, err := client.Get("https://" + listener.Addr().String())
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return string(body), err
	}
	if got, err := get(Dialer{}.Client(serverPublic)); got != "HTTP/2.0 " {
		t.Errorf("an anonymous caller got %q, %v", got, err)
	}
	if got, err := get(Dialer{Identity: callerKey}.Client(serverPublic)); got != fmt.Sprintf("HTTP/2.0 %x", callerPublic) {
		t.Errorf("a known caller got %q, %v", got, err)
	}
	if _, err := get(Dialer{}.Client(callerPublic)); !errors.Is(err, ErrWrongIdentity) {
		t.Errorf("a client pinned to another identity got %v", err)
	}

	impostor := Dialer{Identity: callerKey}.Client(serverPublic)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	impostor.Transport.(*http.Transport).TLSClientConfig.Certificates[0].PrivateKey = otherKey
	if got, err := get(impostor); err == nil {
		t.Errorf("a caller with another's certificate got %q", got)
	}
}
