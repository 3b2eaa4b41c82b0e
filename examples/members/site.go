package main

import (
	"fmt"
	"html/template"
	"net/http"
	"os"
	"strings"

	"golang.org/x/crypto/bcrypt"
)

// A member's serial is their line in the file, and must never change during a
// poll. The network counts one ballot for each serial, however many passes bear
// it, so the site need not remember who has signed in or voted.
type member struct {
	serial       uint32
	passwordHash []byte
}

func readMembers(path string) (map[string]member, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	members := map[string]member{}
	for line := range strings.Lines(string(text)) {
		name, hash, ok := strings.Cut(strings.TrimSpace(line), ":")
		if _, isRepeated := members[name]; !ok || isRepeated {
			return nil, fmt.Errorf("%s, line %d: want a new name, a colon and a hash", path, len(members)+1)
		}
		members[name] = member{uint32(len(members)), []byte(hash)}
	}
	return members, nil
}

var page = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{{.Title}}</title>
<main>
<h1>{{.Title}}</h1>
{{if .IsWrong}}<p role="alert">That name and password do not match.</p>{{end}}
<form method="post">
<p><label>Name <input name="name" autocomplete="username" required></label>
<p><label>Password <input name="password" type="password" autocomplete="current-password" required></label>
<p><button>Sign in and vote</button>
</form>
</main>
`))

type pageData struct {
	Title   string
	IsWrong bool
}

func newSite(title string, members map[string]member, link func(serial uint32) string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		page.Execute(w, pageData{Title: title})
	})
	mux.HandleFunc("POST /{$}", func(w http.ResponseWriter, r *http.Request) {
		m, ok := members[r.PostFormValue("name")]
		if !ok || bcrypt.CompareHashAndPassword(m.passwordHash, []byte(r.PostFormValue("password"))) != nil {
			w.WriteHeader(http.StatusForbidden)
			page.Execute(w, pageData{Title: title, IsWrong: true})
			return
		}
		// The link can vote: neither cache it nor log it.
		w.Header().Set("Cache-Control", "no-store")
		http.Redirect(w, r, link(m.serial), http.StatusSeeOther)
	})
	return http.NewCrossOriginProtection().Handler(mux)
}
