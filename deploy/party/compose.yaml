{{- define "node"}}
    image: localhost/quorumglass
    # It comes from "docker load", and from no registry.
    pull_policy: never
    # So that the gateway sees voters' own addresses, and the admin ports stay on this machine.
    network_mode: host
    user: "{{.User}}"
    working_dir: /party
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    # A core dump would put keys on disk.
    ulimits: {core: 0, nofile: 65536}
    stop_grace_period: 45s
{{- end}}
{{- define "shared"}}
      - ./genesis.json:/party/genesis.json:ro
{{- if .HasAuthority}}
      - ./ca.pem:/party/ca.pem:ro
{{- end}}
{{- end -}}
# One party's nodes. Each sees only its own keys. Start them with "docker compose up -d".
services:
  ledger:
    {{- template "node" .}}
    command: [ledger, --config, ledger.conf]
    restart: unless-stopped
    mem_limit: 8g
    volumes:
      - ./ledger:/party/ledger
      - ./ledger.conf:/party/ledger.conf:ro
      {{- template "shared" .}}

  gateway:
    {{- template "node" .}}
    command: [gateway, --config, gateway.conf]
    restart: unless-stopped
    cap_add: [NET_BIND_SERVICE]
    mem_limit: 6g
    environment:
      GOMEMLIMIT: 3GiB
      {{- if .HasAuthority}}
      SSL_CERT_FILE: ca.pem
      {{- end}}
    volumes:
      - ./gateway:/party/gateway
      - ./gateway.conf:/party/gateway.conf:ro
      {{- template "shared" .}}

  operator:
    {{- template "node" .}}
    command: [operator, --config, operator.conf]
    # "on-failure" would leave it stopped after a reboot. So stop it yourself once it has left the network.
    restart: unless-stopped
    # Swap would keep keys after their erasure.
    mem_limit: 2g
    memswap_limit: 2g
    environment:
      GOMAXPROCS: "1"
      GOMEMLIMIT: 768MiB
    volumes:
      - ./operator:/party/operator
      - ./operator.conf:/party/operator.conf:ro
      {{- template "shared" .}}
