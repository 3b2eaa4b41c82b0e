//go:build linux

package main

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"time"
)

var callbackSecret = base64.StdEncoding.EncodeToString([]byte("the outside check's own 32 bytes"))

const hangsUp = 0 // in place of a status

// notify has "poll notify" call a server that fails twice. The command is killed about the poll's end, and is run again even after it has succeeded.
func (u *user) notify(s *Sitting) {
	failures := []int{pick(u.rng, http.StatusInternalServerError, http.StatusNotFound, http.StatusNotModified), hangsUp}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil { // its sender was killed
			return
		}
		call := Callback{Header: r.Header, Body: string(body), At: now(), Status: http.StatusNoContent}
		u.record(func() {
			if len(s.Callbacks) < len(failures) {
				call.Status = failures[len(s.Callbacks)]
			}
			s.Callbacks = append(s.Callbacks, call)
		})
		if call.Status == hangsUp {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(call.Status)
	}))
	defer server.Close()
	args := []string{fmt.Sprint(s.Job), "--callback", server.URL, "--callback-secret", callbackSecret}
	u.once(append([]string{"poll", "notify"}, args...), time.Duration(sittingLasts-1000+u.rng.Int64N(3000))*time.Millisecond)
	for range 2 {
		u.do(s, Step{What: notifies}, "poll notify", args...)
	}
}
