# Installs root's service, on a machine whose accounts and folders end with this script.
# Its systemctl is a stand-in, which heeds only the unit's User and ExecStart.
set -eux
program=$1 scratch=$2 invitation=$3
mount -t tmpfs none /run
cp "$program" /run/tidepool
mount -t tmpfs none "$scratch"
mkdir -p /run/systemd/system /run/bin "$scratch"/{changes,work,root}
mount -t overlay none -o "lowerdir=/etc,upperdir=$scratch/changes,workdir=$scratch/work" /etc
for folder in /var/lib /var/log /usr/local; do mount -t tmpfs -o mode=755 none $folder; done
cat >/run/bin/systemctl <<'END'
#!/bin/bash
unit=/etc/systemd/system/tidepool-agent.service
case $1 in
  start)
    user=$(sed -n 's/^User=//p' $unit)
    eval "exec setpriv --reuid $user --regid $user --clear-groups $(sed -n 's/^ExecStart=//p' $unit)" >/run/log 2>&1 &
    echo $! >/run/pid ;;
  stop)
    [ -e /run/pid ] || exit 0
    pid=$(cat /run/pid)
    rm /run/pid
    kill "$pid"
    # The real one returns only once the service has ended.
    while grep -qs '^State:.[^Z]' "/proc/$pid/status"; do sleep 0.05; done ;;
esac
END
chmod +x /run/bin/systemctl
export PATH=/run/bin:/run:/usr/sbin:/usr/bin:/sbin:/bin HOME=$scratch/root
unset XDG_CONFIG_HOME
cd /
trap 'systemctl stop; cat /run/log' EXIT
await() { for _ in {1..1200}; do tidepool agent status | grep -q "$1" && return; sleep 0.1; done; false; }
home=/var/lib/tidepool-service

# As PowerShell's > writes it.
printf '\xff\xfe' >/run/invitation
printf '%s\r\n' "$invitation" | iconv -t UTF-16LE >>/run/invitation
for _ in first again; do
  tidepool join --unattended --invitation-file /run/invitation --busy-percent 0 --mains-only=false
  await waiting
done
[ "$(stat -c %U "/proc/$(cat /run/pid)")" = tidepool-agent ]
[ "$(stat -c %U:%a /usr/local/libexec/tidepool-agent/tidepool)" = root:755 ]
[ ! -e "$HOME/.config/tidepool/agent" ]

tidepool agent pause
await paused
tidepool agent resume
await waiting
[ -z "$(find $home ! -user tidepool-agent)" ]

# A link that the account plants gives it none of root's rights.
install -m 600 $home/settings.toml /run/roots
mv $home/settings.toml $home/kept
ln -s /run/roots $home/settings.toml
if tidepool agent pause; then false; fi
mv $home/kept $home/settings.toml

tidepool leave
[ ! -e $home ]
[ ! -e /usr/local/libexec/tidepool-agent ]
[ ! -e /etc/systemd/system/tidepool-agent.service ]

# A folder with somebody's own files is not given away.
mkdir /run/mine
echo {} | tee /run/mine/membership.json >/run/mine/thesis
tidepool agent install --dir /run/mine 2>&1 | grep thesis
[ "$(stat -c %U /run/mine/thesis)" = root ]
