//go:build linux

package main

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// A console is the organiser's web app, as a process that is often killed halfway. It is sent the calls that its page makes.
type console struct {
	*user
	cmd            *exec.Cmd
	address, token string
}

type fields = map[string]any

const noAnswer = "the console gave no answer"

// openConsoles returns the errand of each organiser who has one, by name. The consoles die with the checker.
func (w *world) openConsoles(rng *rand.Rand) map[string]func(*Errand) {
	errands := map[string]func(*Errand){}
	if *withConsole {
		errands["campaign"] = w.newOrganiser(rng).newConsole("console").errand
	}
	if *twoConsoles {
		errands["race"] = w.newUser(rng).newConsole("first-copy").withTwin().race
	}
	if *reminders {
		errands["reminder"] = w.newUser(rng).newConsole("reminding").remind
	}
	return errands
}

// newConsole joins the network, and has its account funded.
func (u *user) newConsole(folder string) *console {
	c := &console{user: u}
	u.dir = filepath.Join(u.root, folder)
	c.start()
	var home struct{ Network struct{ Account string } }
	problem := c.ask("POST", "join", fields{"Address": u.gateways[len(u.gateways)-1].listedURL(), "ID": hex.EncodeToString(u.Network)}, nil) +
		c.ask("PUT", "mail", fields{"host": "127.0.0.1", "port": u.serveMail(), "from": "polls@example.org", "per_minute": 1200}, nil) +
		c.ask("GET", "home", nil, &home)
	if problem != "" {
		panic("the console: " + problem)
	}
	gift := &Transfer{From: u.treasury, To: home.Network.Account, Amount: 1e8 + int64(len(u.Transfers)), Answers: []Answer{{Says: "0"}}}
	u.mustCLI("transfer", gift.To, fmt.Sprint(gift.Amount), "--key", filepath.Join(u.root, "treasury.key"))
	u.Funds[gift.To], u.Transfers = 0, append(u.Transfers, gift)
	return c
}

func (c *console) start() { c.startWith(c.command("console", "--dir", c.dir, "--no-browser")) }

func (c *console) startWith(cmd *exec.Cmd) {
	var complaint strings.Builder
	c.cmd, cmd.Stderr = cmd, &complaint
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	for found := false; !found; {
		if !lines.Scan() {
			cmd.Wait()
			c.alarm("P43: the console does not start: %.300s", complaint.String())
			return
		}
		c.address, c.token, found = strings.Cut(strings.TrimSpace(lines.Text()), "#token=")
	}
	go func() {
		for lines.Scan() {
		}
	}()
}

func (c *console) kill() {
	c.cmd.Process.Kill()
	c.cmd.Wait()
	c.mishaps.Add(1)
}

// restart often starts it with a wrong clock first, if the run has those.
func (c *console) restart() {
	c.kill()
	if *userClocks && c.rng.IntN(2) == 0 {
		cmd := c.command("console", "--dir", c.dir, "--no-browser")
		c.setClock(cmd)
		c.startWith(cmd)
		nap(700)
		c.kill()
	}
	c.start()
}

// ask makes one call, and returns the problem that the page would show.
func (c *console) ask(method, path string, body, reply any) (problem string) {
	data, isFile := body.([]byte)
	if !isFile {
		data = asJSON(body)
	}
	request := must(http.NewRequest(method, c.address+"api/"+path, bytes.NewReader(data)))
	request.Header.Set("Authorization", "Bearer "+c.token)
	r, err := web.Do(request)
	if err != nil {
		return noAnswer
	}
	defer r.Body.Close()
	data, err = io.ReadAll(r.Body)
	switch {
	case err != nil:
		return noAnswer
	case r.StatusCode != 200:
		return strings.TrimSpace(string(data))
	case reply != nil:
		must(0, json.Unmarshal(data, reply))
	}
	return ""
}

// press is ask, for a button. Half of the time the console is killed meanwhile or soon after, and started again.
func (c *console) press(path string, body any) (problem string) {
	button, began := filepath.Base(path), time.Now()
	if c.isOld || c.lasted[button] == 0 || c.rng.IntN(2) == 0 {
		problem = c.ask("POST", path, body, nil)
		c.lasted[button] = time.Since(began)
		return problem
	}
	after, process := time.Duration(c.rng.Int64N(int64(c.lasted[button]+50*time.Millisecond))), c.cmd.Process
	time.AfterFunc(after, func() { process.Kill() })
	problem = c.ask("POST", path, body, nil)
	time.Sleep(after - time.Since(began))
	c.count("consoles killed")
	c.restart()
	return problem
}

func (c *console) backUp() (file string) {
	c.kill()
	defer c.start()
	file = filepath.Join(c.root, fmt.Sprint(filepath.Base(c.dir), "-backup-", now(), ".sqlite"))
	if says, err := c.command("console", "backup", file, "--dir", c.dir).CombinedOutput(); err != nil {
		c.alarm("P43: console backup fails: %.300s", says)
	}
	return file
}

// restore puts a backup back, on the same computer or on a new one. It may be refused while a write is unsettled.
func (c *console) restore(file string, isLost bool) {
	c.kill()
	defer c.start()
	if isLost {
		must(0, os.RemoveAll(c.dir))
	}
	says, code := c.cli("console", "restore", file, "--dir", c.dir)
	if code != 0 && !strings.Contains(says, "waiting for the network") {
		c.alarm("P43: console restore exits with %d: %.300s", code, says)
	}
	c.count("backups restored")
}
