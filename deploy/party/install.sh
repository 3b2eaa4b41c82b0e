# Starts this party's nodes under systemd, each as a user of its own. Run it as root.
set -eu
cd {{.Folder}}
case $PWD in /home/* | /root/* | /tmp/* | /var/tmp/*)
	echo "the units cannot see $PWD; a party's folder belongs in a place such as /srv" >&2
	exit 1
esac
test -x /usr/local/bin/quorumglass || { echo "install quorumglass in /usr/local/bin first" >&2; exit 1; }
chmod 755 .
for node in ledger gateway operator; do
	user=quorumglass-$node
	id $user >/dev/null 2>&1 || useradd --system --home-dir "$PWD/$node" $user
	# Only once, since a replica takes files whose owner was set for restored ones.
	[ "$(stat -c %U $node)" = $user ] || chown -R $user: $node
	install -m 644 systemd/$user.service /etc/systemd/system/
done
systemctl daemon-reload
systemctl enable --now quorumglass-ledger quorumglass-gateway quorumglass-operator
