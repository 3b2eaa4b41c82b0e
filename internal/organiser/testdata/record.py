#!/usr/bin/env python3
"""Records what a released quorumglass stores for an organiser: record.py BINARY OUT.zip

Beside the files themselves, the archive has that program's own account of them (*.want.json).
"""
import glob, http.server, json, os, socketserver, subprocess, sys, tempfile, threading, time, urllib.request, zipfile

binary, out = map(os.path.abspath, sys.argv[1:3])
work = tempfile.TemporaryDirectory()
os.chdir(work.name)


class Mailbox(socketserver.StreamRequestHandler):
    def handle(self):
        self.wfile.write(b"220 ready\r\n")
        for line in self.rfile:
            if line.startswith(b"DATA"):
                self.wfile.write(b"354 go on\r\n")
                while self.rfile.readline() not in (b".\r\n", b""):
                    pass
            self.wfile.write(b"221 bye\r\n" if line.startswith(b"QUIT") else b"250 ok\r\n")


class DeafGateway(http.server.BaseHTTPRequestHandler):
    """Passes calls on, and loses the replies to writes."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = urllib.request.Request(gateway + self.path, body if self.command == "POST" else None, dict(self.headers), method=self.command)
        try:
            reply = urllib.request.urlopen(request)
        except urllib.error.HTTPError as refusal:
            reply = refusal
        if not self.path.endswith("/Submit"):
            self.send_response_only(reply.status)
            for name, value in reply.headers.items():
                if name != "Transfer-Encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply.read())

    do_GET = do_HEAD = do_OPTIONS = do_POST


def serve(handler):
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


def run(line, code=0):
    done = subprocess.run([binary, *line.split()], stdout=subprocess.PIPE, text=True)
    assert done.returncode == code, (line, done.returncode)
    return done.stdout


def api(method, path, body=None):
    data = body if isinstance(body, bytes) else json.dumps(body).encode()
    return json.load(urllib.request.urlopen(urllib.request.Request(f"{site}api/{path}", data, {"Authorization": f"Bearer {token}"}, method=method)))


def until(condition):
    while not condition():
        time.sleep(0.3)


def start_console():
    global site, token
    process = subprocess.Popen([binary, "console", "--dir", "console", "--no-browser"], stdout=subprocess.PIPE, text=True)
    running.append(process)
    site, token = next(line for line in process.stdout if "#token=" in line).strip().split("#token=")
    return process


def write(name, text):
    with open(name, "w") as file:
        file.write(text)


running = [subprocess.Popen([binary, "devnet", "--operators", "4", "--port", sys.argv[3] if sys.argv[3:] else "7400"], stdout=subprocess.PIPE, text=True)]
try:
    for _ in range(3):
        name, value = next(line for line in running[0].stdout if "export " in line).split()[1].split("=")
        os.environ[name] = value.strip("'\"")
    gateway, smtp, deaf = os.environ["QUORUMGLASS_GATEWAY"].split(",")[0], serve(Mailbox), serve(DeafGateway)
    members = "name,email,weight,group\nAnn,ann@example.org,2,North\nBob,bob@example.org,1,North\nZoë,zoe@example.org,3,South\nDan,,1,South\n"
    write("members.csv", members)
    write("late.csv", "name,email,weight,group\nEve,eve@example.org,2,South\n")

    create = "poll create --option For --option Against --roll members.csv --min-ballots 1 --closes 3h --committee 3 --spare 5"
    write("created.want.json", run(create + " --json"))
    run("poll issue 1 --roll late.csv")
    run("poll issue 1 --replace bob@example.org --address robert@example.org")
    run(f"poll invite 1 --smtp-host 127.0.0.1 --smtp-port {smtp} --sender polls@example.org --per-minute 6000 --subject Ours")
    run("vote " + open("poll-1-credentials.csv").readlines()[1].split(",")[3] + " For")
    write("register.want.json", run("poll voters 1 --only all --json"))
    run(create)
    run(f"poll issue 2 --replace ann@example.org --timeout 4s --gateway http://127.0.0.1:{deaf}", code=4)

    console = start_console()
    api("POST", "join", {"Address": gateway, "ID": json.loads(run("genesis show --json"))["id"]})
    account = api("GET", "home")["network"]["account"]
    run(f"transfer {account} 100000")
    id = api("POST", "polls")
    poll = f"polls/{id}"
    api("PUT", f"{poll}/plan", {"title": "Board", "closes": "3h", "committee": 3, "min_ballots": 1, "spare": 5, "questions": [{"text": "Agreed?", "kind": "pick", "options": ["For", "Against"]}]})
    api("PUT", f"{poll}/roll?name=members.csv", members.encode())
    draft = api("POST", f"{poll}/copy")
    api("POST", f"{poll}/launch", 100000)
    until(lambda: api("GET", poll)["stage"] == "open")
    api("PUT", "mail", {"host": "127.0.0.1", "port": smtp, "from": "polls@example.org", "password": "the-mail-password", "per_minute": 6000})
    api("POST", f"{poll}/test", "me@example.org")
    api("POST", f"{poll}/invite")
    api("POST", f"{poll}/voters", {"name": "Eve", "email": "eve@example.org", "weight": 2, "group": "South"})
    api("POST", f"{poll}/replace", {"Voter": 1, "Email": "robert@example.org"})
    run("vote " + api("GET", f"{poll}/link?voter=0") + " For")
    voters = lambda: api("GET", f"{poll}/voters?selection=all")["voters"]
    until(lambda: voters()[0]["voted"] and not api("GET", poll)["messages"].get("waiting"))
    links = [api("GET", f"{poll}/link?voter={voter['id']}") for voter in voters()]
    write("console.want.json", json.dumps({"account": account, "id": id, "draft": draft, "listed": voters(), "links": links}))
    console.kill()  # which leaves its log
    console.wait()

    with zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for name in glob.glob("console/console.sqlite*") + glob.glob("poll-*-register-*") + glob.glob("poll-*.csv") + glob.glob("*.want.json"):
            archive.write(name)
        run("console backup backup.sqlite --dir console")
        run("console restore backup.sqlite --dir console")
        for name in ["backup.sqlite"] + glob.glob("console/before-restore-*"):
            archive.write(name)
        archive.write(os.environ["QUORUMGLASS_GENESIS"], "genesis.json")
        archive.write(os.environ["QUORUMGLASS_KEY"], "organiser.key")
finally:
    for process in running:
        process.terminate()
        process.wait()
